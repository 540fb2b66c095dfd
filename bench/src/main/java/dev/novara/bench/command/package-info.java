/** The bench and demo commands, and the processes that they start. */
@NullMarked
package dev.novara.bench.command;

import org.jspecify.annotations.NullMarked;
