/** The commands that read, copy and prune the log. */
@NullMarked
package dev.novara.cli.records;

import org.jspecify.annotations.NullMarked;
