/** A FIX 4.4 initiator that shares no code with the gateway's engine, and its random requests. */
@NullMarked
package dev.novara.audit.fix;

import org.jspecify.annotations.NullMarked;
