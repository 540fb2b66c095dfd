/** The access of local users to lane files. */
@NullMarked
package dev.novara.platform.grant;

import org.jspecify.annotations.NullMarked;
