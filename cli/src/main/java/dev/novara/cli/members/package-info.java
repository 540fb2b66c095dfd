/** The commands that replace servers and keys while the cluster serves. */
@NullMarked
package dev.novara.cli.members;

import org.jspecify.annotations.NullMarked;
