/** The commands for firms, keys and lane grants. */
@NullMarked
package dev.novara.cli.access;

import org.jspecify.annotations.NullMarked;
