package dev.novara.client;

import dev.novara.protocol.NovaraException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Optional settings of a {@link LaneClient}. */
public final class LaneClientOptions {
  /** Holds one finality bound of results at 6.5M requests/s, in a state file of 7 MiB. */
  public static final int DEFAULT_OPEN_CAPACITY = 1 << 16;

  public @Nullable Path stateFile;
  @Nullable ReplicaFeed feed;
  @Nullable ResumePoint resumePoint;
  int openCapacity = DEFAULT_OPEN_CAPACITY;
  public long disconnectTimeoutNanos;
  public int[] unregisteredFirms = {};
  public int[] disconnectFirms = {};

  /**
   * Sets the file that holds the cursors and the open results. The default, {@code lane-N.state} in
   * the lane directory, is lost with that directory.
   */
  public LaneClientOptions setStateFile(Path stateFile) {
    this.stateFile = stateFile;
    return this;
  }

  /**
   * Sets the source of events that no ring holds. The client closes it, and a later one can use it
   * again.
   */
  public LaneClientOptions setFeed(ReplicaFeed feed) {
    this.feed = feed;
    return this;
  }

  /**
   * Makes the client deliver the lane's final requests and events from {@code step} on, whatever
   * its state file says. It needs a feed. Each result or event from {@code step} on that the state
   * file has open is either replayed or, before the replay, reported as revoked. A final malformed
   * or rate-limited request goes to {@link LaneListener#onFinal} instead of the replay. The client
   * is {@link ConnectionState#RECOVERING} until no request of an earlier client can still become
   * final.
   *
   * <p>A number cannot show whether a restore came before or after it. So the client throws {@link
   * dev.novara.client.feed.HistoryDivergedException} if one replaced earlier steps, unless its
   * state file has followed that restore.
   */
  public LaneClientOptions setResumeStep(long step) {
    return setResumePoint(ResumePoint.ofStep(step));
  }

  /**
   * Like {@link #setResumeStep(long)}, for a firm that has the steps before {@code step} from the
   * {@linkplain LaneClient#getIncarnation incarnation} {@code incarnation}.
   */
  public LaneClientOptions setResumeStep(long step, long incarnation) {
    return setResumePoint(ResumePoint.ofStep(step, incarnation));
  }

  /** Like {@link #setResumeStep}, and checks the venue's history against that of {@code point}. */
  public LaneClientOptions setResumePoint(ResumePoint point) {
    resumePoint = point;
    return this;
  }

  /** Sets how many results, and how many events, a new state file can hold until they are final. */
  public LaneClientOptions setOpenCapacity(int openCapacity) {
    if (openCapacity < 1 || Integer.bitCount(openCapacity) != 1) {
      throw new NovaraException("openCapacity must be a power of two, but is " + openCapacity);
    }
    this.openCapacity = openCapacity;
    return this;
  }

  /**
   * Makes the venue cancel all resting orders of {@code firms} when this lane has not been polled
   * for {@code timeout}, because its client crashed, stalled or was closed. The registration is a
   * step in the log, and the client is {@link ConnectionState#RECOVERING} until that is final. A
   * later client of the lane that does not name a firm leaves it disconnected.
   */
  public LaneClientOptions setCancelOnDisconnect(Duration timeout, int... firms) {
    disconnectTimeoutNanos = timeout.toNanos();
    disconnectFirms = firms.clone();
    return this;
  }

  /** Ends the registrations that earlier clients made for {@code firms}, and keeps their orders. */
  public LaneClientOptions disableCancelOnDisconnect(int... firms) {
    unregisteredFirms = firms.clone();
    return this;
  }
}
