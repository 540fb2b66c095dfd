/** The election of a sequencer, and the selection of the log that it continues. */
@NullMarked
package dev.novara.consensus.election;

import org.jspecify.annotations.NullMarked;
