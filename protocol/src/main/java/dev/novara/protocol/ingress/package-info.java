/**
 * The link between a gateway and an ingress thread of a sequencer. See docs/protocol/ingress.md.
 */
@NullMarked
package dev.novara.protocol.ingress;

import org.jspecify.annotations.NullMarked;
