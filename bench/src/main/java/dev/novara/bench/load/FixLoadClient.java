package dev.novara.bench.load;

import dev.novara.bench.workload.OrderFlow;
import dev.novara.client.ConnectionState;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderClient;
import dev.novara.client.OrderRequest;
import dev.novara.client.RemoteConfig;
import dev.novara.client.ResumePoint;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.EventWords;
import java.util.ArrayDeque;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends one firm's load over FIX. Each first answer is final. Its order's id is its ClOrdID, and
 * its fingerprints are those of {@link Fingerprints#hashFixResult}.
 */
public final class FixLoadClient implements LoadClient, OrderClient {
  private static final int MAX_OPEN_COUNT = 256;

  /** The first answer to a request. */
  private static final class Request {
    final long header;
    final long id;
    final long targetId;
    final FixInitiator.SentMessage message;
    boolean isAnswered;
    boolean isBusy;
    boolean isRejected;
    long step;
    long fingerprint;
    int restingQuantity;

    Request(long header, long id, long targetId, FixInitiator.SentMessage message) {
      this.header = header;
      this.id = id;
      this.targetId = targetId;
      this.message = message;
    }
  }

  private final int firm;
  private final String symbol;
  private final LaneRecorder recorder;
  private final OrderFlow flow;
  private final FixInitiator session;
  private final ArrayDeque<Request> openRequests = new ArrayDeque<>();

  /** Makes its ClOrdIDs differ from those of earlier runs. */
  private final String idSuffix =
      "-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);

  /** The CumQty of each open order with a fill, which a replacement's total includes. */
  private final Long2LongHashMap filledQuantities = new Long2LongHashMap(0);

  private long nextSequence;
  private long eventCount;
  private long lastStep = 1;
  private FixInitiator.@Nullable SentMessage probe;
  private boolean isProbeAnswered;

  /** {@code config} has the gateways' FIX ports. Their tick size must be 1. */
  public FixLoadClient(
      RemoteConfig config,
      SSLContext tlsContext,
      String symbol,
      SessionGroup group,
      LaneRecorder recorder,
      OrderFlow flow) {
    firm = config.firm();
    this.symbol = symbol;
    this.recorder = recorder;
    this.flow = flow;
    session =
        new FixInitiator(
            config, tlsContext, group.addMember(), this::streamOpenMessages, this::handleReport);
  }

  @Override
  public OrderClient getOrderClient() {
    return this;
  }

  @Override
  public int poll(long nowNanos) {
    return session.poll(nowNanos, hasOpenResults() || (probe != null && !isProbeAnswered));
  }

  @Override
  public int poll() {
    return poll(System.nanoTime());
  }

  @Override
  public int stageBatch(StepBatch batch, long nowNanos) {
    int count = Math.min(batch.getCount(), getFreeSlotCount());
    for (int index = 0; index < count; index++) {
      long header = StepBatch.packHeader(firm, batch.getType(index), batch.getFlags(index));
      long id = batch.getClientOrderId(index);
      long targetId = batch.getTargetOrderId(index);
      openRequests.add(
          new Request(
              header,
              id,
              targetId,
              sendRequest(header, id, targetId, batch.getPrice(index), batch.getQuantity(index))));
    }
    nextSequence += count;
    return count;
  }

  @Override
  public long publishNow() {
    return System.nanoTime();
  }

  @Override
  public int getMaxBatchCount() {
    return MAX_OPEN_COUNT / Records.MAX_BATCH_SIZE;
  }

  @Override
  public void flush() {
    session.flush();
  }

  @Override
  public void publish() {
    flush();
  }

  /**
   * The answer to an order that cannot trade follows the reports of all steps that were final
   * before it.
   */
  @Override
  public long getDeliveredEventStep() {
    if (probe == null && session.isLoggedOn()) {
      probe =
          sendRequest(
              StepBatch.packHeader(firm, OrderType.IOC, OrderFlags.BUY),
              0,
              0,
              Fingerprints.FIX_PROBE_PRICE,
              1);
      flush();
    }
    return isProbeAnswered ? Long.MAX_VALUE : 0;
  }

  @Override
  public ConnectionState getConnectionState() {
    return session.isLoggedOn() ? ConnectionState.CONNECTED : ConnectionState.DISCONNECTED;
  }

  @Override
  public long getNextSequence() {
    return nextSequence;
  }

  @Override
  public int getFreeSlotCount() {
    return session.isLoggedOn() ? MAX_OPEN_COUNT - openRequests.size() : 0;
  }

  @Override
  public int getUnansweredCount() {
    return openRequests.size();
  }

  @Override
  public boolean hasOpenResults() {
    return !openRequests.isEmpty();
  }

  @Override
  public long getFinalStep() {
    return lastStep;
  }

  @Override
  public void publishHeartbeat() {}

  @Override
  public OfferResult offer(OrderRequest request) {
    return stage(request, System.nanoTime());
  }

  @Override
  public OfferResult stage(OrderRequest request, long nowNanos) {
    throw new UnsupportedOperationException("the load generator stages only batches");
  }

  @Override
  public long getIncarnation(int epoch) {
    throw new UnsupportedOperationException("a FIX report names no epoch");
  }

  @Override
  public ResumePoint getResumePoint() {
    throw new UnsupportedOperationException("a FIX session resumes by its sequence numbers");
  }

  @Override
  public void close() {
    session.disconnect();
  }

  private Stream<FixInitiator.SentMessage> streamOpenMessages() {
    return Stream.concat(
        openRequests.stream().map(request -> request.message), Stream.ofNullable(probe));
  }

  private FixInitiator.SentMessage sendRequest(
      long header, long id, long targetId, int price, int quantity) {
    int type = StepBatch.unpackType(header);
    int side = 1 + (StepBatch.unpackFlags(header) & OrderFlags.SELL);
    String fields =
        "11="
            + id
            + idSuffix
            + "|54="
            + side
            + "|55="
            + symbol
            + "|60="
            + session.formatTime()
            + "|";
    return switch (type) {
      case OrderType.CANCEL -> session.sendMessage("F", fields + "41=" + targetId + idSuffix + "|");
      case OrderType.REPLACE ->
          session.sendMessage(
              "G",
              fields
                  + "41="
                  + targetId
                  + idSuffix
                  + "|38="
                  + (quantity + filledQuantities.get(targetId))
                  + "|40=2|44="
                  + price
                  + "|59=1|");
      case OrderType.MARKET -> session.sendMessage("D", fields + "38=" + quantity + "|40=1|");
      default -> {
        int timeInForce = type == OrderType.IOC ? 3 : type == OrderType.FOK ? 4 : 1;
        yield session.sendMessage(
            "D", fields + "38=" + quantity + "|40=2|44=" + price + "|59=" + timeInForce + "|");
      }
    };
  }

  private void handleReport(FixMessage report) {
    char execType = report.getChar(150);
    boolean isOwn = report.getText(11).endsWith(idSuffix);
    long id = isOwn ? report.getNumber(11) : -1;
    if (execType == 'F') {
      recordFill(report, id);
    } else if (id == 0) {
      isProbeAnswered = !report.getText(58).startsWith("busy");
      probe = isProbeAnswered ? probe : null;
    } else {
      for (Request request : openRequests) {
        if (request.id == id && !request.isAnswered) {
          storeAnswer(request, report);
          break;
        }
      }
      // A rejection by the gateway can overtake the answers to earlier requests.
      while (!openRequests.isEmpty() && openRequests.element().isAnswered) {
        long sequence = nextSequence - openRequests.size();
        recordAnswer(sequence, openRequests.remove());
      }
    }
  }

  private void storeAnswer(Request request, FixMessage report) {
    request.isAnswered = true;
    request.isRejected = report.getChar(35) == '9' || report.getChar(150) == '8';
    String reason = request.isRejected ? report.getText(58) : "";
    request.isBusy = reason.startsWith("busy") || reason.startsWith("stale");
    if (request.isRejected) {
      return;
    }
    int type = StepBatch.unpackType(request.header);
    request.step = report.getNumber(17);
    request.fingerprint =
        request.targetId != 0
            ? Fingerprints.hashFixResult(report.getNumber(198), 0, 0)
            : Fingerprints.hashFixResult(
                report.getNumber(198), (int) report.getNumber(44), (int) report.getNumber(38));
    request.restingQuantity =
        type == OrderType.LIMIT || type == OrderType.REPLACE ? (int) report.getNumber(151) : 0;
    long filledQuantity = filledQuantities.remove(request.targetId);
    if (filledQuantity > 0 && request.restingQuantity > 0) {
      filledQuantities.put(request.id, filledQuantity);
    }
  }

  private void recordAnswer(long sequence, Request request) {
    if (request.isBusy) {
      recorder.recordBusy(sequence, 1);
      return;
    }
    lastStep = Math.max(lastStep, request.step);
    recorder.recordResult(
        sequence,
        0,
        request.isRejected ? lastStep : request.step,
        request.isRejected,
        request.isRejected ? Fingerprints.NONE : request.fingerprint);
    recorder.recordOutcome(sequence, true);
    flow.onApplied(sequence, request.header, request.id, request.targetId, request.restingQuantity);
  }

  private void recordFill(FixMessage report, long id) {
    int quantity = (int) report.getNumber(32);
    int kind = report.getChar(851) == '1' ? EventWords.MAKER_FILL : EventWords.TAKER_FILL;
    long header = EventWords.packHeader(0, firm, kind, report.getChar(54) - '1');
    long priceQuantity = StepBatch.packPriceQuantity((int) report.getNumber(31), quantity);
    recorder.recordEvent(
        eventCount,
        0,
        report.getNumber(17),
        Fingerprints.hashEvent(header, report.getNumber(198), priceQuantity));
    recorder.recordEventOutcome(eventCount++, true);
    flow.reduceOrder(firm, id, quantity);
    if (report.getNumber(151) > 0) {
      filledQuantities.put(id, report.getNumber(14));
    } else {
      filledQuantities.remove(id);
    }
  }
}
