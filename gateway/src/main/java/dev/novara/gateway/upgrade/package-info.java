/** Imports the FIX store of a release up to 0.5.0 into the log. */
@NullMarked
package dev.novara.gateway.upgrade;

import org.jspecify.annotations.NullMarked;
