/** Workload descriptions, and the arrival times and requests that they generate. */
@NullMarked
package dev.novara.bench.workload;

import org.jspecify.annotations.NullMarked;
