/** The FIX 4.4 gateway. See docs/fix.md. */
@NullMarked
package dev.novara.gateway;

import org.jspecify.annotations.NullMarked;
