/** Latency analysis of a benchmark run, and its reports. */
@NullMarked
package dev.novara.bench.report;

import org.jspecify.annotations.NullMarked;
