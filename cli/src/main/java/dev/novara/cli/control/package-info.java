/** The commands for halts, the close and limits. */
@NullMarked
package dev.novara.cli.control;

import org.jspecify.annotations.NullMarked;
