package dev.novara.audit.check;

import dev.novara.client.feed.FeedClient;
import dev.novara.protocol.net.Credentials;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Follows each replica's feed while faults are injected, and one more feed that changes replica by
 * itself. Whatever they send as final must still be in the log afterwards.
 */
public final class FeedObserver implements AutoCloseable {
  private final List<LogDigest> digests = new ArrayList<>();
  private final List<FeedClient> clients = new ArrayList<>();
  private final Thread thread;
  private volatile boolean isRunning = true;

  FeedObserver(Credentials credentials, List<InetSocketAddress> addresses, Findings findings) {
    for (int index = 0; index <= addresses.size(); index++) {
      boolean isOneReplica = index < addresses.size();
      var digest =
          new LogDigest(
              "the live feed of " + (isOneReplica ? "replica" + index : "any replica"), findings);
      digests.add(digest);
      clients.add(
          FeedReader.subscribe(
              credentials,
              isOneReplica ? FeedReader.restrictTo(addresses.get(index)) : addresses,
              1,
              digest));
    }
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("feed-observer")
            .uncaughtExceptionHandler(
                (failed, cause) ->
                    findings.addViolation(Promise.P5, "a live feed failed: " + cause))
            .start(this::pollClients);
  }

  /** Valid after {@link #close}. */
  List<LogDigest> getDigests() {
    return digests;
  }

  private void pollClients() {
    while (isRunning) {
      if (clients.stream().mapToInt(client -> client.poll(0)).sum() == 0) {
        LockSupport.parkNanos(5_000_000);
      }
    }
  }

  @Override
  public void close() {
    isRunning = false;
    try {
      thread.join();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    clients.forEach(FeedClient::close);
  }
}
