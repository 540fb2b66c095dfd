/** Binds firms from inside a gateway, and sends their gateway records and requests. */
@NullMarked
package dev.novara.gateway.link;

import org.jspecify.annotations.NullMarked;
