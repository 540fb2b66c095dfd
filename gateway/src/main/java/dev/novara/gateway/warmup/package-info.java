/** Runs a gateway's code on synthetic input, so that it is compiled before the first Logon. */
@NullMarked
package dev.novara.gateway.warmup;

import org.jspecify.annotations.NullMarked;
