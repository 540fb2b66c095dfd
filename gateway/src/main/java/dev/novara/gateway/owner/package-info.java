/** Serves a firm's FIX session at the gateway that has bound the firm. */
@NullMarked
package dev.novara.gateway.owner;

import org.jspecify.annotations.NullMarked;
