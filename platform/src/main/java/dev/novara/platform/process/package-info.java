/** Counters, and the observation of other processes. */
@NullMarked
package dev.novara.platform.process;

import org.jspecify.annotations.NullMarked;
