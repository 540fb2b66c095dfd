/** Linux calls on files, sockets and mappings that the JDK does not offer. */
@NullMarked
package dev.novara.platform.file;

import org.jspecify.annotations.NullMarked;
