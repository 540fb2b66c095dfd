package dev.novara.client;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.Depth;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.feed.LevelListener;
import dev.novara.protocol.net.Credentials;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The total quantity at every price after a final step, without firms or order ids. It starts from
 * a snapshot, and follows the feed with no gap, also when a replica fails. Between two polls it
 * never shows a part of a step. One thread uses it. It allocates.
 */
public final class DepthBook implements AutoCloseable {
  /**
   * Receives the changes of a step after the book holds them all. A call that throws is repeated by
   * the next poll. It may call every method of the book but {@link DepthBook#poll}.
   */
  @FunctionalInterface
  public interface Listener {
    /** {@code quantity} is the level's new total, and 0 if it is gone. */
    void onLevel(long step, Side side, int price, long quantity);
  }

  /** One side. Its snapshot is read in pages, each of which is of its own step. */
  private static final class Levels {
    final NavigableMap<Integer, Long> quantities;

    /** The step of the page that ends at each price. The last ends at {@link #worstPrice}. */
    final NavigableMap<Integer, Long> pageSteps;

    final int worstPrice;

    Levels(Comparator<Integer> order, int worstPrice) {
      quantities = new TreeMap<>(order);
      pageSteps = new TreeMap<>(order);
      this.worstPrice = worstPrice;
    }

    int getLoadedPrice() {
      return pageSteps.isEmpty() ? 0 : pageSteps.lastKey();
    }

    boolean isLoaded() {
      return getLoadedPrice() == worstPrice;
    }

    void addPage(List<Depth.Level> page, long step, int pageLevelCount) {
      if (!isLoaded()) {
        page.forEach(level -> quantities.put(level.price(), level.quantity()));
        pageSteps.put(page.size() < pageLevelCount ? worstPrice : page.getLast().price(), step);
      }
    }

    boolean isInSnapshot(int price, long step) {
      Map.Entry<Integer, Long> page = pageSteps.ceilingEntry(price);
      return page != null && step <= page.getValue();
    }
  }

  private static final int CHANGE_WORDS = 3;

  /** Bounds a poll while steps arrive as fast as it applies them. */
  private static final int MAX_READS_PER_POLL = 64;

  private final Levels bids = new Levels(Comparator.reverseOrder(), 1);
  private final Levels asks = new Levels(Comparator.naturalOrder(), Integer.MAX_VALUE);

  /** The side, price and quantity difference of each change of {@link #pendingStep}. */
  private final IntArrayList pendingChanges = new IntArrayList();

  /** The venue's incarnation before the first page was read. */
  private final long incarnation;

  private final FeedClient client;
  private Listener listener = (_, _, _, _) -> {};

  /** The index of the next change to report, or -1 until the pending changes are applied. */
  private int reportIndex = -1;

  private boolean isInCallback;
  private @Nullable NovaraException failure;
  private long finalStep = -1;
  private long pendingStep;
  private long snapshotStep;
  private long step = Long.MAX_VALUE;

  /**
   * Reads the snapshot in pages of {@code pageLevelCount} levels a side, and subscribes. The book
   * is complete once {@link #isLoaded}.
   */
  public DepthBook(
      FeedQueries queries, int pageLevelCount, Function<FeedListener, FeedClient> clientFactory) {
    incarnation = queries.getIncarnation();
    do {
      Depth page =
          queries.getDepth(
              pageLevelCount, snapshotStep, bids.getLoadedPrice(), asks.getLoadedPrice());
      bids.addPage(page.bids(), page.step(), pageLevelCount);
      asks.addPage(page.asks(), page.step(), pageLevelCount);
      step = Math.min(step, page.step());
      snapshotStep = page.step();
    } while (!bids.isLoaded() || !asks.isLoaded());
    client = clientFactory.apply(new Updater());
    client.subscribe(step + 1, FeedFilter.ALL, incarnation);
  }

  /**
   * Returns a loaded book. Any key may read it.
   *
   * @param timeout how long to wait for each replica that is tried, and then for the updates
   * @throws FeedException if no replica answers
   */
  public static DepthBook open(
      Credentials credentials, List<InetSocketAddress> feedAddresses, Duration timeout) {
    DepthBook book;
    try (FeedQueries queries = FeedQueries.create(credentials, feedAddresses, timeout)) {
      book =
          new DepthBook(
              queries,
              Depth.MAX_LEVEL_COUNT,
              listener -> FeedClient.create(credentials, feedAddresses, listener));
    }
    try {
      book.waitUntilLoaded(timeout);
      return book;
    } catch (RuntimeException exception) {
      book.close();
      throw exception;
    }
  }

  /** Sets the receiver of the changes that follow the snapshot. */
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /**
   * Applies what has arrived, waiting up to {@code waitNanos}, and returns a work count.
   *
   * @throws FeedException if the next step was pruned on every replica; open a new book
   * @throws HistoryDivergedException if the venue has lost final steps; open a new book
   */
  public int poll(long waitNanos) {
    if (isInCallback) {
      throw new IllegalStateException("a callback must not call poll");
    }
    if (failure != null) {
      throw failure;
    }
    if (reportIndex >= 0) {
      reportChanges();
      if (client.isClosed()) {
        return 0;
      }
    }
    try {
      int totalCount = 0;
      int workCount = client.poll(waitNanos);
      for (int count = 1;
          workCount > 0 && !client.isClosed() && count < MAX_READS_PER_POLL;
          count++) {
        totalCount += workCount;
        workCount = client.poll(0);
      }
      return totalCount + workCount;
    } catch (NovaraException exception) {
      failure = client.isSubscribed() ? null : exception;
      throw exception;
    }
  }

  /**
   * Returns true if the book has every step that a replica with a sequencer has reported as final
   * within the last second. It is false during an outage, and while the book catches up.
   */
  public boolean isCurrent() {
    return isLoaded() && client.isCurrent();
  }

  /** Returns the replica and the cause of the feed's latest failure, or an empty string. */
  public String getLastFailure() {
    return client.getLastFailure();
  }

  /** Returns true once all pages of the snapshot have been brought to one step. */
  public boolean isLoaded() {
    return step >= snapshotStep;
  }

  /** Returns the final step that the book reflects. */
  public long getStep() {
    return step;
  }

  /** Returns a live, unmodifiable view of the quantity at each price, best price first. */
  public NavigableMap<Integer, Long> getLevels(Side side) {
    return Collections.unmodifiableNavigableMap(selectLevels(side).quantities);
  }

  /** Returns the best price of {@code side}, or {@code defaultPrice} if it has no order. */
  public int getBestPrice(Side side, int defaultPrice) {
    NavigableMap<Integer, Long> quantities = selectLevels(side).quantities;
    return quantities.isEmpty() ? defaultPrice : quantities.firstKey();
  }

  @Override
  public void close() {
    client.close();
  }

  private void waitUntilLoaded(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // The feed client must know the history of the snapshot, to notice a restore that replaces it.
    while (!isLoaded() || finalStep < snapshotStep) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new NovaraException(
            "the feed did not reach the snapshot's step %d: %s"
                .formatted(snapshotStep, client.getLastFailure()));
      }
      poll(timeout.toNanos());
    }
  }

  private Levels selectLevels(Side side) {
    return side == Side.BUY ? bids : asks;
  }

  private static Side getSide(IntArrayList changes, int index) {
    return Side.fromFlags(changes.getInt(index));
  }

  /** Applies the pending changes if {@code lastStep} completes them, and notifies the listener. */
  private void advanceTo(long lastStep) {
    step = lastStep;
    if (pendingStep > lastStep) {
      return;
    }
    for (int index = 0; index < pendingChanges.size(); index += CHANGE_WORDS) {
      Levels levels = selectLevels(getSide(pendingChanges, index));
      int price = pendingChanges.getInt(index + 1);
      if (pendingStep > snapshotStep || !levels.isInSnapshot(price, pendingStep)) {
        long quantityDelta = pendingChanges.getInt(index + 2);
        levels.quantities.merge(
            price, quantityDelta, (total, delta) -> total + delta == 0 ? null : total + delta);
      }
    }
    reportIndex = pendingStep > snapshotStep ? 0 : pendingChanges.size();
    reportChanges();
  }

  /** Passes the applied changes that the listener has not accepted yet. */
  private void reportChanges() {
    if (reportIndex < 0) {
      return;
    }
    for (; reportIndex < pendingChanges.size() && !client.isClosed(); reportIndex += CHANGE_WORDS) {
      Side side = getSide(pendingChanges, reportIndex);
      int price = pendingChanges.getInt(reportIndex + 1);
      isInCallback = true;
      try {
        listener.onLevel(
            pendingStep, side, price, selectLevels(side).quantities.getOrDefault(price, 0L));
      } finally {
        isInCallback = false;
      }
    }
    pendingChanges.clear();
    reportIndex = -1;
  }

  private final class Updater implements FeedListener, LevelListener {
    @Override
    public void onStep(FeedStep record) {
      advanceTo(record.getStep() - 1);
      pendingStep = record.getStep();
      record.reportLevelChanges(this);
    }

    @Override
    public void onEvent(FeedEvent record) {
      record.reportLevelChanges(this);
    }

    @Override
    public void onProgress(long progressStep) {
      advanceTo(Math.max(step, progressStep));
    }

    @Override
    public void onFinality(long replicaFinalStep, EpochHistory history) {
      // The subscription checks only the steps up to that of the first page.
      if (client.getIncarnation(snapshotStep) > incarnation) {
        client.unsubscribe();
        throw new HistoryDivergedException(
            "the venue was restored or lost data before the snapshot's step %d: open a new book"
                .formatted(snapshotStep),
            step,
            snapshotStep);
      }
      finalStep = replicaFinalStep;
    }

    @Override
    public void onLevelChange(int side, int price, int quantityDelta) {
      if (quantityDelta != 0) {
        pendingChanges.addInt(side);
        pendingChanges.addInt(price);
        pendingChanges.addInt(quantityDelta);
      }
    }
  }
}
