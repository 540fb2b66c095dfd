/** Snapshot files. */
@NullMarked
package dev.novara.replica.storage.snapshot;

import org.jspecify.annotations.NullMarked;
