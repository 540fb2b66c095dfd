/** Agent threads, CPU affinity and scheduling priority on Linux. */
@NullMarked
package dev.novara.platform.thread;

import org.jspecify.annotations.NullMarked;
