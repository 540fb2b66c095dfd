/** The state of FIX orders, and the conversion between messages, requests and reports. */
@NullMarked
package dev.novara.gateway.orders;

import org.jspecify.annotations.NullMarked;
