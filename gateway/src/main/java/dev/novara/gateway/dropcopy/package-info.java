/** Read-only FIX sessions with the trades of one firm. */
@NullMarked
package dev.novara.gateway.dropcopy;

import org.jspecify.annotations.NullMarked;
