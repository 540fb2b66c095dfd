/** The disk interface, its file system implementation, and aligned buffers. */
@NullMarked
package dev.novara.replica.storage.disk;

import org.jspecify.annotations.NullMarked;
