/** The gateway's durable store. */
@NullMarked
package dev.novara.gateway.store;

import org.jspecify.annotations.NullMarked;
