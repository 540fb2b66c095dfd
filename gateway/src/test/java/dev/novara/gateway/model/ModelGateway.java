package dev.novara.gateway.model;

import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedListener;
import dev.novara.gateway.cache.LaneCache;
import dev.novara.gateway.link.FirmBinding;
import dev.novara.gateway.link.FirmLink;
import dev.novara.gateway.log.FinalLog;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.owner.SessionAgent;
import dev.novara.gateway.owner.SessionContext;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.feed.TickSizeHistory;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.InputAge;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/** The production session thread of one gateway process, with its link and feed to a model. */
public final class ModelGateway implements FirmLink {
  public final SessionAgent agent;
  public final Counters counters = Counters.createInMemory();

  /** By lane. */
  public final List<MemoryTable> tables;

  /** While it is set, the feed delivers nothing. */
  public boolean isFeedStalled;

  /** While it is set, the feed announces the final step, and delivers nothing. */
  public boolean isFeedBehind;

  /** The last failure of a feed that every replica has failed, or null. */
  public String feedFailure;

  /** While it is set, its messages wait for the sequencer. */
  public boolean isLinkStalled;

  public boolean areQueriesFailing;

  /** Small pages cover the paging. */
  public int orderPageSize = 2;

  /** How many steps, and how many messages in each direction of the link, a cycle moves. */
  public int batchSize = Integer.MAX_VALUE;

  final Queue<Runnable> sentMessages = new ArrayDeque<>();
  final Queue<Runnable> receivedMessages = new ArrayDeque<>();
  final BigDecimal tickSize;
  long cycleNanos;

  private final ModelVenue venue;

  public ModelGateway(
      ModelVenue venue, List<MemoryTable> tables, Random random, boolean acceptsDataLoss) {
    this.venue = venue;
    tickSize = venue.tickSize;
    this.tables = tables;
    List<LaneCache> lanes =
        IntStream.range(0, tables.size())
            .mapToObj(lane -> new LaneCache(lane, tables.size(), tables.get(lane), Runnable::run))
            .toList();
    agent = new SessionAgent(createContext(random), lanes, tables.size(), acceptsDataLoss);
  }

  /** Returns a context with a feed of its own. */
  public SessionContext createContext(Random random) {
    return new SessionContext(
        this,
        new ModelLog(),
        new Instrument("NOVARA", "", tickSize),
        ModelVenue.FINALITY_BOUND_NANOS,
        venue.clock,
        venue::getTimeMicros,
        random::nextLong,
        counters);
  }

  public static List<MemoryTable> createEmptyTables() {
    return Stream.generate(MemoryTable::new).limit(ModelVenue.LANE_COUNT).toList();
  }

  public FinalLog createLog() {
    return new ModelLog();
  }

  public List<MemoryTable> copyTables() {
    return tables.stream().map(MemoryTable::createCopy).toList();
  }

  public void runCycle() {
    cycleNanos = venue.clock.nanoTime();
    if (!isLinkStalled) {
      runMessages(sentMessages);
    }
    agent.doWork();
  }

  @Override
  public int poll() {
    return runMessages(receivedMessages);
  }

  @Override
  public boolean hasSequencer(int firm) {
    return venue.hasSequencer;
  }

  @Override
  public FirmBinding bind(
      int firm, long clientId, long timeoutNanos, BindMode mode, FirmBinding.Listener listener) {
    return venue.bind(this, firm, clientId, timeoutNanos, mode, listener);
  }

  @Override
  public void markLive(int firm, long timeoutNanos, InputAge inputAge) {
    venue.markLive(firm, timeoutNanos);
  }

  static FeedRecord wrapRecord(long[] words) {
    var buffer = new UnsafeBuffer(new byte[FeedRecord.BYTES]);
    for (int index = 0; index < words.length; index++) {
      buffer.putLong(index * Long.BYTES, words[index]);
    }
    boolean isStep = FeedRecord.unpackKind(words[FeedRecord.HEADER_WORD]) == FeedRecord.KIND_STEP;
    FeedRecord record = isStep ? new FeedStep() : new FeedEvent();
    record.wrap(buffer, 0);
    return record;
  }

  private int runMessages(Queue<Runnable> messages) {
    int count = Math.min(batchSize, messages.size());
    for (int index = 0; index < count; index++) {
      messages.remove().run();
    }
    return count;
  }

  private final class ModelLog implements FinalLog {
    private FeedListener listener;
    private int completeStep;
    private boolean isCurrent;

    @Override
    public CompletableFuture<Start> findStart(long laneMask) {
      int index = 0;
      while (index < venue.finalStep && venue.steps.get(index).gatewayRecords().isEmpty()) {
        index++;
      }
      boolean hasRecords = index < venue.finalStep;
      // The replicas name the fence that precedes the first record.
      while (hasRecords && !isFence(venue.steps.get(--index).request())) {}
      return createAnswer(new Start(index + 1, hasRecords));
    }

    @Override
    public CompletableFuture<Long> findDisconnectTimeout(int firm) {
      return createAnswer(venue.getTimeoutNanos(firm));
    }

    @Override
    public CompletableFuture<TickSizeHistory> findTickSizeHistory(int firm, long minStep) {
      return createAnswer(venue.createTickSizeHistory(firm));
    }

    @Override
    public CompletableFuture<Long> findFinalStep() {
      return createAnswer((long) venue.finalStep);
    }

    @Override
    public CompletableFuture<Long> findFirstOrderStep(int firm, long minStep) {
      int index = 0;
      while (index < venue.finalStep && !isOrderOf(firm, venue.steps.get(index).request())) {
        index++;
      }
      return createAnswer(index + 1L);
    }

    @Override
    public CompletableFuture<OpenOrders> findOpenOrders(int firm, long afterOrderId, long minStep) {
      var book = new ModelBook();
      venue.steps.subList(0, venue.finalStep).forEach(step -> book.applyRequest(step.request()));
      List<OpenOrders.Order> orders =
          book.orders.stream()
              .filter(order -> order.firm == firm && order.id > afterOrderId)
              .map(order -> new OpenOrders.Order(order.id, order.side, order.price, order.quantity))
              .toList();
      return createAnswer(
          new OpenOrders(
              venue.finalStep,
              0,
              orders.size() > orderPageSize,
              orders.subList(0, Math.min(orderPageSize, orders.size()))));
    }

    @Override
    public void subscribe(long firstStep, FeedListener newListener) {
      listener = newListener;
      completeStep = (int) firstStep - 1;
    }

    @Override
    public int poll(long waitNanos) {
      isCurrent = false;
      if (listener == null || isFeedStalled) {
        return 0;
      }
      if (completeStep + 1 < venue.firstStoredStep) {
        throw new FeedException("no replica serves step " + (completeStep + 1), false);
      }
      listener.onFinality(venue.finalStep, venue.history);
      int count = 0;
      for (; !isFeedBehind && count < batchSize && completeStep < venue.finalStep; count++) {
        deliverStep(venue.steps.get(completeStep++));
      }
      if (count > 0) {
        listener.onProgress(completeStep);
      }
      isCurrent = venue.hasSequencer && completeStep >= venue.finalStep;
      return count;
    }

    @Override
    public void leaveReplica() {}

    @Override
    public long getRoundTripNanos() {
      return 0;
    }

    @Override
    public void wakeUp() {}

    @Override
    public boolean isCurrent() {
      return isCurrent;
    }

    @Override
    public String findFailure() {
      return feedFailure;
    }

    @Override
    public void close() {
      listener = null;
    }

    private void deliverStep(ModelVenue.Step step) {
      for (ModelVenue.GatewayRecord record : step.gatewayRecords()) {
        listener.onGatewayRecord(
            completeStep,
            0,
            record.firm(),
            new UnsafeBuffer(record.bytes()),
            0,
            record.bytes().length);
      }
      for (long[] words : step.feedRecords()) {
        switch (wrapRecord(words)) {
          case FeedStep feedStep -> listener.onStep(feedStep);
          case FeedEvent event -> listener.onEvent(event);
        }
      }
    }

    private static boolean isFence(ModelBook.Request request) {
      return request.getType() == OrderType.CONTROL
          && (int) request.priceQuantity() == ControlKind.SET_CANCEL_ON_DISCONNECT.getCode();
    }

    private static boolean isOrderOf(int firm, ModelBook.Request request) {
      return request.getFirm() == firm && request.getType() == OrderType.LIMIT;
    }

    private <T> CompletableFuture<T> createAnswer(T value) {
      return areQueriesFailing
          ? CompletableFuture.failedFuture(new FeedException("no replica answers", true))
          : CompletableFuture.completedFuture(value);
    }
  }
}
