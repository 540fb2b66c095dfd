/** Runs the production code of a whole cluster on a virtual clock, under seeded faults. */
@NullMarked
package dev.novara.simulator;

import org.jspecify.annotations.NullMarked;
