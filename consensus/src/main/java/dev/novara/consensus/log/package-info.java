/** The end of the log in memory. */
@NullMarked
package dev.novara.consensus.log;

import org.jspecify.annotations.NullMarked;
