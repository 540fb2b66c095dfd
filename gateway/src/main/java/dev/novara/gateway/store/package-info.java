/** One firm's FIX state, and the format of its changes in the log. */
@NullMarked
package dev.novara.gateway.store;

import org.jspecify.annotations.NullMarked;
