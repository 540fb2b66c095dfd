/** A disk in memory that loses, tears and damages writes as a real one can. */
@NullMarked
package dev.novara.simulator.disk;

import org.jspecify.annotations.NullMarked;
