/** The checkpoints of a trading session. This package is not part of the API. */
@NullMarked
package dev.novara.client.trading;

import org.jspecify.annotations.NullMarked;
