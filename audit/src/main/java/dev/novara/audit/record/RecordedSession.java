package dev.novara.audit.record;

import dev.novara.audit.record.Entry.Kind;
import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OrderTracker;
import dev.novara.client.Side;
import dev.novara.client.TrackedOrder;
import dev.novara.client.TradingConfig;
import dev.novara.client.TradingSession;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Properties;

/** A trading session, whose resume step and trackers go into the record. */
final class RecordedSession {
  private final TradingSession session;
  private final int[] firms;
  private final long resumeStep;

  RecordedSession(
      TradingConfig config, RecordingListener listener, LaneClientOptions options, int[] firms) {
    this.firms = firms;
    resumeStep = readResumeStep(config.checkpointFile());
    session = TradingSession.open(config, listener, options, firms);
  }

  LaneClient getClient() {
    return session.getClient();
  }

  long getResumeStep() {
    return resumeStep;
  }

  boolean isReady() {
    return session.isReady();
  }

  /** Returns the count of callbacks, or 1 if the lane directory was replaced. */
  int poll() {
    try {
      return session.poll();
    } catch (NovaraException exception) {
      if (getClient().getConnectionState() != ConnectionState.DIRECTORY_REPLACED) {
        throw exception;
      }
      return 1;
    }
  }

  void recordTrackers(RecordFile record) {
    for (int firm : firms) {
      OrderTracker tracker = session.getTracker(firm);
      // Nothing is open, so both positions must be the final one.
      for (long position :
          new long[] {tracker.getProvisionalPosition(), tracker.getFinalPosition()}) {
        record.add(new Entry(Kind.TRACKED_POSITION, 0, 0, firm, 0, 0, 0, position, 0, 0, 0, 0, 0));
      }
      for (TrackedOrder order : tracker.getOpenOrders()) {
        int side = order.getSide() == Side.SELL ? 1 : 0;
        var request =
            new Request(
                firm, 0, side, order.getClientOrderId(), 0, order.getPrice(), order.getQuantity());
        record.add(Entry.createOffer(0, 0, request).copyAs(Kind.TRACKED_ORDER, 0));
      }
    }
  }

  void close() {
    session.close();
  }

  private static long readResumeStep(Path checkpointFile) {
    try (InputStream input = Files.newInputStream(checkpointFile)) {
      var properties = new Properties();
      properties.load(input);
      return Long.parseLong(properties.getProperty("step"));
    } catch (NoSuchFileException _) {
      return 1;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
