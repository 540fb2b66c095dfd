/** A replica's side of the replication protocol. */
@NullMarked
package dev.novara.consensus.voter;

import org.jspecify.annotations.NullMarked;
