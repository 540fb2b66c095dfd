/** The ingress threads, which write the network lanes for the sessions of all gateways. */
@NullMarked
package dev.novara.sequencer.ingress;

import org.jspecify.annotations.NullMarked;
