/** Connections to replicas, for sequencers, monitors and operators. */
@NullMarked
package dev.novara.consensus.session;

import org.jspecify.annotations.NullMarked;
