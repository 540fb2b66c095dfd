/**
 * The load generator, fault injection, history check and reports of {@code bench} and {@code demo}.
 */
@NullMarked
package dev.novara.bench;

import org.jspecify.annotations.NullMarked;
