/** Log output that never blocks the thread that logs. */
@NullMarked
package dev.novara.platform.log;

import org.jspecify.annotations.NullMarked;
