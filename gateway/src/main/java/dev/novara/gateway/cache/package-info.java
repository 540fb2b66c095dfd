/** Each gateway's copy of the FIX state in the final log. */
@NullMarked
package dev.novara.gateway.cache;

import org.jspecify.annotations.NullMarked;
