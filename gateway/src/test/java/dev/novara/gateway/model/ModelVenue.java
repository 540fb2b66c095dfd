package dev.novara.gateway.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.link.FirmBinding;
import dev.novara.gateway.model.ModelBook.Request;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.TickSizeCodes;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.feed.TickSizeHistory;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.UnbindCause;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.HighResolutionClock;

/** The sequencers and replicas as {@link FirmLink} and {@link FinalLog} specify them. */
public final class ModelVenue {
  public static final int LANE_COUNT = 3;
  static final long FINALITY_BOUND_NANOS = 10_000_000;

  /** A gateway that has not run for this long loses its firms to any other bind. */
  private static final long SILENCE_NANOS = 25_000_000;

  @SuppressWarnings("ArrayRecordComponent") // No instance is compared.
  record GatewayRecord(int firm, byte[] bytes) {}

  record Step(
      Request request,
      boolean startsBlock,
      List<GatewayRecord> gatewayRecords,
      List<long[]> feedRecords) {}

  public final CachedNanoClock clock = new CachedNanoClock();

  /** QuickFIX/J compares each SendingTime with the system's clock. */
  private final long startMicros = HighResolutionClock.epochMicros();

  public EpochMicroClock utcClock = () -> startMicros + clock.nanoTime() / 1000;

  /** That of the gateways that start from now on. */
  public BigDecimal tickSize = BigDecimal.ONE;

  /** Whether the log has protocol version 2, in which it starts with the tick size 1. */
  public boolean logsTickSizes = true;

  /** While it is false, nothing is bound, applied or canceled. */
  public boolean hasSequencer = true;

  public boolean isFinalityStalled;

  /** The result of each request instead of the book's, such as 0 for BUSY; or -1. */
  public int forcedResultCode = -1;

  /** Whether single requests get BUSY, so that later ones of their batch pass them. */
  public BooleanSupplier isBusy = () -> false;

  /** The steps before this one are in no archive. */
  public long firstStoredStep = 1;

  /** A planted bug: the fence excludes nothing. */
  public boolean acceptsOldTokens;

  final List<Step> steps = new ArrayList<>();
  EpochHistory history = EpochHistory.EMPTY.withEpoch(1, 1, 1);
  ModelBook book = new ModelBook();
  int finalStep;

  private final Map<Integer, Binding> bindingsByFirm = new TreeMap<>();
  private final Map<Integer, Binding> reservationsByFirm = new HashMap<>();
  private final Map<Integer, Long> liveNanosByFirm = new HashMap<>();

  /** The index of the first step of the open block. */
  private int blockIndex;

  private int lastEpoch = 1;

  public long getTimeMicros() {
    return utcClock.microTime();
  }

  public int getFinalStep() {
    return finalStep;
  }

  public int getLastStep() {
    return steps.size();
  }

  public long countOrders(int firm) {
    return book.orders.stream().filter(order -> order.firm == firm).count();
  }

  public long countSteps(int orderType) {
    return steps.stream().filter(step -> step.request.getType() == orderType).count();
  }

  public long getTimeoutNanos(int firm) {
    return book.timeoutsByFirm.getOrDefault(firm, 0L);
  }

  /** Returns the quantities of the firm's logged limit orders. */
  public List<Integer> listOrderQuantities(int firm) {
    return steps.stream()
        .map(Step::request)
        .filter(request -> request.getFirm() == firm && request.getType() == OrderType.LIMIT)
        .map(request -> (int) (request.priceQuantity() >>> 32))
        .toList();
  }

  /** Returns the order id and the quantity of each of the firm's fills. */
  public List<String> listFills(int firm) {
    return listFills(
        firm,
        (event, role) ->
            (role == 'M' ? event.getMakerOrderId() : event.getTakerOrderId())
                + ":"
                + event.getQuantity());
  }

  public List<String> listFillExecIds(int firm) {
    return listFills(
        firm,
        (event, role) ->
            FeedRecord.formatRecordId(
                    event.getStep(), event.getRecordIndex(), event.getTimeMicros())
                + "-"
                + role);
  }

  /** {@code formatter} gets the role M for the maker, or T for the taker. */
  private List<String> listFills(int firm, BiFunction<FeedEvent, Character, String> formatter) {
    List<String> fills = new ArrayList<>();
    for (Step step : steps) {
      for (long[] words : step.feedRecords) {
        if (ModelGateway.wrapRecord(words) instanceof FeedEvent event
            && event.getKind() == EventBatch.TRADE) {
          if (event.getMakerFirm() == firm) {
            fills.add(formatter.apply(event, 'M'));
          }
          if (event.getTakerFirm() == firm) {
            fills.add(formatter.apply(event, 'T'));
          }
        }
      }
    }
    return fills;
  }

  /**
   * Applies an order of another program, with the next step's number as its id, plus {@code
   * baseId}.
   */
  public void enterOrder(int firm, long baseId, int side, int price, int quantity) {
    long header = StepBatch.packHeader(firm, OrderType.LIMIT, side);
    addStep(
        new Request(
            header, baseId + steps.size() + 1, 0, StepBatch.packPriceQuantity(price, quantity)));
  }

  /** Returns the count of changes in each complete commit of {@code firm}. */
  public List<Integer> listCommitSizes(int firm) {
    var codec = new CommitCodec();
    List<Integer> sizes = new ArrayList<>();
    List<byte[]> records = new ArrayList<>();
    steps.stream()
        .flatMap(step -> step.gatewayRecords.stream())
        .filter(record -> record.firm == firm && CommitCodec.isCommitRecord(record.bytes))
        .forEach(
            record -> {
              if (CommitCodec.isFirstRecord(record.bytes)) {
                records.clear();
              }
              records.add(record.bytes);
              if (CommitCodec.isLastRecord(record.bytes)) {
                sizes.add(codec.decodeCommit(records).changes().size());
              }
            });
    return sizes;
  }

  /** Logs {@code bytes} as a gateway record of {@code firm}. */
  public void addRecord(int firm, byte[] bytes) {
    if (blockIndex == steps.size()) {
      addControl(0, ControlKind.NO_OP, 0);
    }
    steps.get(blockIndex).gatewayRecords.add(new GatewayRecord(firm, bytes));
  }

  /** Logs the marker of a store that release 0.5.0 committed at {@code timeMillis}. */
  public void addMarker(int firm, long timeMillis) {
    addStep(
        new Request(
            StepBatch.packHeader(firm, OrderType.CANCEL, 0), 1, 0x4604L << 48 | timeMillis, 0));
  }

  public void addControl(int firm, ControlKind kind, long value) {
    addStep(Request.createControl(firm, kind, value));
  }

  /** Logs the bind of a binary client, which then closes its connection. */
  public void bindOtherProgram(int firm, long timeoutNanos) {
    endBinding(firm, UnbindCause.LINK_LOST);
    logTickSize(tickSize);
    reservationsByFirm.remove(firm);
    liveNanosByFirm.put(firm, clock.nanoTime());
    addControl(firm, ControlKind.SET_CANCEL_ON_DISCONNECT, timeoutNanos);
  }

  /** Ends the open block, makes the blocks through {@code maxStep} final, and sends what is due. */
  public void runCycle(int maxStep) {
    if (!hasSequencer) {
      return;
    }
    cancelSilentFirms();
    blockIndex = steps.size();
    if (!isFinalityStalled) {
      finalStep = Math.max(finalStep, findBlockEnd(maxStep));
    }
    for (Binding binding : bindingsByFirm.values()) {
      if (!binding.isConfirmed && binding.fenceStep <= finalStep) {
        binding.isConfirmed = true;
        reservationsByFirm.put(binding.firm, binding);
        int epoch = lastEpoch;
        long step = finalStep;
        binding.sendCallback(
            () -> {
              binding.isBound = true;
              binding.listener.onBound(epoch, step);
            });
      }
    }
  }

  /** Starts an epoch that keeps the blocks through {@code maxStep}, and all final ones. */
  public void failOver(int maxStep) {
    startEpoch(Math.max(finalStep, findBlockEnd(maxStep)));
  }

  /** Starts an epoch that has lost the final steps after {@code maxStep}. */
  public void restoreLog(int maxStep) {
    int keptStep = findBlockEnd(maxStep);
    history =
        history.getFirstEntries(
            (int)
                history.entries().stream().filter(entry -> entry.firstStep() <= keptStep).count());
    lastEpoch = Incarnations.getInitialPromise(Incarnations.getGeneration(lastEpoch) + 1);
    startEpoch(keptStep);
  }

  /** As {@link #restoreLog}, in the generation of the previous restore. */
  public void restoreLogAgain(int maxStep) {
    lastEpoch = Incarnations.getInitialPromise(Incarnations.getGeneration(lastEpoch) - 1);
    restoreLog(maxStep);
  }

  FirmBinding bind(
      ModelGateway gateway,
      int firm,
      long clientId,
      long timeoutNanos,
      BindMode mode,
      FirmBinding.Listener listener) {
    var binding = new Binding(gateway, firm, clientId, listener);
    gateway.sentMessages.add(
        () -> {
          Binding session = bindingsByFirm.get(firm);
          Binding holder = session == null ? reservationsByFirm.get(firm) : session;
          if (!hasSequencer) {
            binding.end(UnbindCause.NO_SEQUENCER);
          } else if (mode == BindMode.CHANGE_TIMEOUT
              && (session == null || session.clientId != clientId)) {
            binding.end(UnbindCause.SESSION_ENDED);
          } else if (holder != null
              && holder.clientId != clientId
              && (mode == BindMode.IF_UNUSED
                  || clock.nanoTime() - holder.gateway.cycleNanos < SILENCE_NANOS)) {
            binding.end(UnbindCause.FIRM_IN_USE);
          } else {
            endBinding(firm, UnbindCause.REPLACED);
            bindingsByFirm.put(firm, binding);
            logTickSize(gateway.tickSize);
            addFence(firm, timeoutNanos, mode);
            binding.fenceStep = steps.size();
          }
        });
    return binding;
  }

  void markLive(int firm, long timeoutNanos) {
    if (timeoutNanos == getTimeoutNanos(firm)) {
      liveNanosByFirm.put(firm, clock.nanoTime());
    }
  }

  /** Ends the bindings of a gateway whose link has closed. */
  public void closeLink(ModelGateway gateway) {
    reservationsByFirm.values().removeIf(binding -> binding.gateway.equals(gateway));
    for (Binding binding : List.copyOf(bindingsByFirm.values())) {
      if (binding.gateway.equals(gateway)) {
        endBinding(binding.firm, UnbindCause.LINK_LOST);
      }
    }
  }

  private void addFence(int firm, long timeoutNanos, BindMode mode) {
    ControlKind kind = ControlKind.SET_CANCEL_ON_DISCONNECT;
    var control =
        new ControlStep(kind, firm, ControlStep.KEEPS_REGISTRATION, getTimeoutNanos(firm));
    if (!mode.keepsRegistration()) {
      liveNanosByFirm.put(firm, clock.nanoTime());
      control = new ControlStep(kind, firm, ControlStep.WRITES_RECORDS, timeoutNanos);
    }
    addStep(new Request(control.getHeader(), 0, control.value(), control.getPriceQuantity()));
  }

  TickSizeHistory createTickSizeHistory(int firm) {
    List<TickSizeHistory.Entry> entries = new ArrayList<>();
    if (logsTickSizes) {
      entries.add(new TickSizeHistory.Entry(0, ModelBook.FIRST_TICK_SIZE_CODE, 0));
    }
    var replay = new ModelBook();
    for (int step = 1; logsTickSizes && step <= finalStep; step++) {
      Request request = steps.get(step - 1).request;
      replay.applyRequest(request);
      int kindCode = request.getType() == OrderType.CONTROL ? (int) request.priceQuantity() : 0;
      if (kindCode == ControlKind.SET_TICK_SIZE.getCode()) {
        long lastId =
            replay.orders.stream()
                .filter(order -> order.firm == firm)
                .mapToLong(order -> order.id)
                .max()
                .orElse(0);
        entries.add(new TickSizeHistory.Entry(step, request.targetId(), lastId));
      } else if (kindCode == ControlKind.RESET_IDS.getCode() && request.getFirm() == firm) {
        entries.add(new TickSizeHistory.Entry(step, 0, 0));
      }
    }
    return new TickSizeHistory(finalStep, entries);
  }

  private void logTickSize(BigDecimal size) {
    if (logsTickSizes && TickSizeCodes.encodeSize(size) != book.tickSizeCode) {
      addControl(0, ControlKind.SET_TICK_SIZE, TickSizeCodes.encodeSize(size));
    }
  }

  private void cancelSilentFirms() {
    for (int firm : new TreeSet<>(book.timeoutsByFirm.keySet())) {
      long timeoutNanos = getTimeoutNanos(firm);
      if (timeoutNanos > 0 && clock.nanoTime() - liveNanosByFirm.get(firm) > timeoutNanos) {
        addStep(new Request(StepBatch.packHeader(firm, OrderType.DISCONNECT_CANCEL, 0), 0, 0, 0));
        addControl(firm, ControlKind.SET_CANCEL_ON_DISCONNECT, 0);
        endBinding(firm, UnbindCause.TIMED_OUT);
      }
    }
  }

  private int findBlockEnd(int maxStep) {
    int step = Math.min(maxStep, blockIndex);
    while (step < blockIndex && !steps.get(step).startsBlock) {
      step--;
    }
    return step;
  }

  private void startEpoch(int keptStep) {
    List.copyOf(bindingsByFirm.keySet()).forEach(firm -> endBinding(firm, UnbindCause.EPOCH_ENDED));
    steps.subList(keptStep, steps.size()).clear();
    finalStep = keptStep;
    blockIndex = keptStep;
    history = history.withEpoch(++lastEpoch, keptStep + 1L, lastEpoch);
    book = new ModelBook();
    steps.forEach(step -> book.applyRequest(step.request));
  }

  private void endBinding(int firm, UnbindCause cause) {
    Binding binding = bindingsByFirm.remove(firm);
    if (binding != null) {
      binding.end(cause);
    }
  }

  private long[] addStep(Request request) {
    List<long[]> records = book.applyRequest(request);
    for (long[] words : records) {
      words[FeedRecord.STEP_WORD] = steps.size() + 1L;
      words[FeedRecord.EPOCH_WORD] = lastEpoch;
      words[FeedRecord.TIME_WORD] = getTimeMicros();
    }
    steps.add(new Step(request, blockIndex == steps.size(), new ArrayList<>(), records));
    return records.getFirst();
  }

  private final class Binding implements FirmBinding {
    /** The sequencer's window admits about this many maximal records. */
    private static final int MAX_UNREAD_COUNT = 8;

    final ModelGateway gateway;
    final int firm;
    final long clientId;
    final Listener listener;
    int fenceStep;
    boolean isConfirmed;

    // The gateway's view.
    boolean isBound;
    boolean isClosed;
    int unreadCount;

    Binding(ModelGateway gateway, int firm, long clientId, Listener listener) {
      this.gateway = gateway;
      this.firm = firm;
      this.clientId = clientId;
      this.listener = listener;
    }

    @Override
    public boolean hasCapacity() {
      return isBound && !isClosed && unreadCount < MAX_UNREAD_COUNT;
    }

    @Override
    public void sendRecord(byte[] record) {
      sendMessage(() -> addRecord(firm, record));
    }

    @Override
    public void sendRequest(
        byte[] record,
        long header,
        long id,
        long targetId,
        long priceQuantity,
        long deadlineNanos) {
      sendMessage(
          () -> {
            int code =
                isBusy.getAsBoolean() || clock.nanoTime() > deadlineNanos ? 0 : forcedResultCode;
            if (code < 0) {
              long[] words = addStep(new Request(header & 0xFFFFFF, id, targetId, priceQuantity));
              code = ((FeedStep) ModelGateway.wrapRecord(words)).getResultCode();
            }
            int resultCode = code;
            long step = steps.size();
            sendCallback(() -> listener.onResponse(id, resultCode, step, 0));
          });
    }

    @Override
    public void close() {
      isClosed = true;
      gateway.sentMessages.add(
          () -> {
            bindingsByFirm.remove(firm, this);
            reservationsByFirm.remove(firm, this);
          });
    }

    void end(UnbindCause cause) {
      sendCallback(
          () -> {
            isClosed = true;
            listener.onUnbound(cause);
          });
    }

    void sendCallback(Runnable callback) {
      gateway.receivedMessages.add(
          () -> {
            if (!isClosed) {
              callback.run();
            }
          });
    }

    private void sendMessage(Runnable action) {
      assertThat(hasCapacity()).isTrue();
      unreadCount++;
      gateway.sentMessages.add(
          () -> {
            unreadCount--;
            if (acceptsOldTokens || equals(bindingsByFirm.get(firm))) {
              action.run();
            }
          });
    }
  }
}
