/** Follows the final log, and replays one firm's part of it for a bind. */
@NullMarked
package dev.novara.gateway.log;

import org.jspecify.annotations.NullMarked;
