/** The encoding of replication messages, and the values that they carry. */
@NullMarked
package dev.novara.consensus.messages;

import org.jspecify.annotations.NullMarked;
