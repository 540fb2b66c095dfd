/** The commands that set up and start servers. */
@NullMarked
package dev.novara.cli.servers;

import org.jspecify.annotations.NullMarked;
