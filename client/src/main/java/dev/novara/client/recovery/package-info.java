/**
 * The client's state file, and its recovery after a restart. This package is not part of the API.
 */
@NullMarked
package dev.novara.client.recovery;

import org.jspecify.annotations.NullMarked;
