/** Archives of pruned segments, and backups. */
@NullMarked
package dev.novara.replica.storage.archive;

import org.jspecify.annotations.NullMarked;
