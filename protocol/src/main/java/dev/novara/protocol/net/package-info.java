/** Authenticated, framed connections. */
@NullMarked
package dev.novara.protocol.net;

import org.jspecify.annotations.NullMarked;
