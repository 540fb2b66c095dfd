/** The gateway's client of its lanes and their feeds. */
@NullMarked
package dev.novara.gateway.lane;

import org.jspecify.annotations.NullMarked;
