/** The FIX session layer: sequence numbers, resends and heartbeats. */
@NullMarked
package dev.novara.gateway.session;

import org.jspecify.annotations.NullMarked;
