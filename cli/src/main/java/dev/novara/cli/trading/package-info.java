/** The commands that send an order or query the book. */
@NullMarked
package dev.novara.cli.trading;

import org.jspecify.annotations.NullMarked;
