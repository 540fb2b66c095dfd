/** The gateway's side of the binary protocol. */
@NullMarked
package dev.novara.gateway.binary;

import org.jspecify.annotations.NullMarked;
