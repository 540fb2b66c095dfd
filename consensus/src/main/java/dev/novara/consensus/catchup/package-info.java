/** The transfer of blocks and snapshots to a node that lags. */
@NullMarked
package dev.novara.consensus.catchup;

import org.jspecify.annotations.NullMarked;
