/** The block log: segments, flush groups and recovery. */
@NullMarked
package dev.novara.replica.storage.log;

import org.jspecify.annotations.NullMarked;
