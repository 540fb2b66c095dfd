/** The binary protocol over TLS, and the internals of {@link dev.novara.client.RemoteClient}. */
@NullMarked
package dev.novara.client.remote;

import org.jspecify.annotations.NullMarked;
