/** A sequencer's side of the replication protocol. */
@NullMarked
package dev.novara.consensus.proposer;

import org.jspecify.annotations.NullMarked;
