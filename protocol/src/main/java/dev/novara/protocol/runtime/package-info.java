/** Threads, CPU affinity, mapped files and counters. */
@NullMarked
package dev.novara.protocol.runtime;

import org.jspecify.annotations.NullMarked;
