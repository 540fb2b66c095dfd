/** TLS connections, message framing and passwords. */
@NullMarked
package dev.novara.gateway.transport;

import org.jspecify.annotations.NullMarked;
