package dev.novara.gateway.warmup;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Runs TLS connections between two engines in memory. */
final class TlsWarmUp {
  private static final int RECORDS_PER_CONNECTION = 100;
  private static final int BUFFER_BYTES = 128 << 10;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteBuffer clientRecords = ByteBuffer.allocate(BUFFER_BYTES);
  private final ByteBuffer serverRecords = ByteBuffer.allocate(BUFFER_BYTES);
  private final ByteBuffer plainBytes = ByteBuffer.allocate(BUFFER_BYTES);

  private TlsWarmUp() {}

  /** Returns the count of bytes that the server has decrypted. */
  static long runConnections(
      SSLContext serverContext, SSLContext clientContext, int connectionCount) throws SSLException {
    var warmUp = new TlsWarmUp();
    long byteCount = 0;
    for (int index = 0; index < connectionCount; index++) {
      SSLEngine server = serverContext.createSSLEngine();
      SSLEngine client = clientContext.createSSLEngine();
      server.setUseClientMode(false);
      client.setUseClientMode(true);
      for (int count = 0; count < RECORDS_PER_CONNECTION; count++) {
        byteCount += warmUp.transferRecords(client, warmUp.clientRecords, server);
        var unused = warmUp.transferRecords(server, warmUp.serverRecords, client);
      }
    }
    return byteCount;
  }

  /**
   * Sends what the handshake needs, and then data if it can. Returns the count of decrypted bytes.
   * What {@code receiver} cannot take before it has sent something stays in {@code records}.
   */
  private int transferRecords(SSLEngine sender, ByteBuffer records, SSLEngine receiver)
      throws SSLException {
    plainBytes.clear().limit(random.nextInt(1, random.nextBoolean() ? 256 : 8192));
    while (plainBytes.hasRemaining() && sender.wrap(plainBytes, records).bytesProduced() > 0) {
      runTasks(sender);
    }
    plainBytes.clear();
    records.flip();
    while (records.hasRemaining() && receiver.unwrap(records, plainBytes).bytesConsumed() > 0) {
      runTasks(receiver);
    }
    records.compact();
    return plainBytes.position();
  }

  private static void runTasks(SSLEngine engine) {
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
  }
}
