/** Checks what clients recorded against the replicas' logs. */
@NullMarked
package dev.novara.bench.history;

import org.jspecify.annotations.NullMarked;
