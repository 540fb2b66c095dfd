/** Starts and stops processes on this host. */
@NullMarked
package dev.novara.cluster.launch;

import org.jspecify.annotations.NullMarked;
