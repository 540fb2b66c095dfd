/** The steps that the venue issues: initial limits, operator controls and cancel on disconnect. */
@NullMarked
package dev.novara.sequencer.control;

import org.jspecify.annotations.NullMarked;
