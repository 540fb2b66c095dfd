/** Fault injection into a cluster of real processes. */
@NullMarked
package dev.novara.bench.fault;

import org.jspecify.annotations.NullMarked;
