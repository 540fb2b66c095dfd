/**
 * One client's access to its lane: files, slots and heartbeats. This package is not part of the
 * API.
 */
@NullMarked
package dev.novara.client.lane;

import org.jspecify.annotations.NullMarked;
