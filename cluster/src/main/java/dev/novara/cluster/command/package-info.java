/** The server commands, and the options and output that commands of several modules share. */
@NullMarked
package dev.novara.cluster.command;

import org.jspecify.annotations.NullMarked;
