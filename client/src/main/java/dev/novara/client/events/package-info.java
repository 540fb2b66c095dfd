/**
 * The client's sources of events and finality, and the delivery of callbacks. This package is not
 * part of the API.
 */
@NullMarked
package dev.novara.client.events;

import org.jspecify.annotations.NullMarked;
