/** Reads and writes TOML files. */
@NullMarked
package dev.novara.cluster.config;

import org.jspecify.annotations.NullMarked;
