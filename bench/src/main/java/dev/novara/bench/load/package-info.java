/** The open-loop load generator, its recording, and the witnesses of host freezes. */
@NullMarked
package dev.novara.bench.load;

import org.jspecify.annotations.NullMarked;
