package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.gateway.FixMessages.createMessage;
import static dev.novara.gateway.FixMessages.createReceivedMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.EventKind;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.gateway.cache.CacheDirectory;
import dev.novara.gateway.cache.LaneCache;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.CommandParser;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.orders.OpenOrderIndex;
import dev.novara.gateway.orders.RequestOrigin;
import dev.novara.gateway.owner.Firm;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.gateway.transport.MessageReader;
import dev.novara.protocol.ResultCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.HighResolutionClock;
import quickfix.Message;

/** One firm on a real cache. The test plays its owner, and reads its unsent reports. */
public final class InProcessFirm implements Firm.Venue, AutoCloseable {
  public static final int NUMBER = 1;
  public static final long CLUSTER_ID = 7;
  public static final Instrument INSTRUMENT =
      new Instrument("NOVARA", "EUR", new BigDecimal("0.05"));

  public final List<LaneRequest> requests = new ArrayList<>();
  public final Store store;
  public final Firm firm;

  public Connection connection;

  /** While it is not null, it collects the actions that wait for earlier results. */
  public List<Runnable> waitingActions;

  long nowNanos = 1_000_000_000;
  long lastAgeNanos;
  private final CacheDirectory cacheDirectory;
  private final LaneCache lane;
  private long lastStep;

  /** Continues from the state with which the last instance in {@code directory} was closed. */
  public InProcessFirm(Path directory, Instrument instrument) throws IOException {
    this(directory, instrument, Map.of());
  }

  /** Starts with {@code importedValues}, unless that is empty. */
  public InProcessFirm(Path directory, Instrument instrument, Map<Key, byte[]> importedValues)
      throws IOException {
    this(directory, instrument, importedValues, HighResolutionClock::epochMicros);
  }

  InProcessFirm(
      Path directory,
      Instrument instrument,
      Map<Key, byte[]> importedValues,
      EpochMicroClock utcClock)
      throws IOException {
    cacheDirectory = new CacheDirectory(directory.resolve("cache"));
    lane =
        new LaneCache(
            NUMBER, NUMBER + 1, cacheDirectory.openTable(CLUSTER_ID, NUMBER), Runnable::run);
    if (!lane.hasPosition()) {
      lane.startAt(1);
    }
    if (!importedValues.isEmpty()) {
      commitChanges(0, importedValues);
    }
    store = new Store(lane.getFirm(NUMBER));
    try {
      var openOrders = new OpenOrderIndex();
      while (!openOrders.loadNextPage(lane.getFirm(NUMBER))) {
        // An owner loads one page in each duty cycle.
      }
      firm = new Firm(store, openOrders, NUMBER, instrument, () -> nowNanos, utcClock, this);
      String conflict = firm.tickSizes.findConflict(!firm.orders.getOpenOrders().isEmpty());
      if (conflict != null) {
        throw new IllegalStateException(conflict);
      }
      firm.tickSizes.applyConfiguredSize();
      lastStep = firm.getAppliedStep();
    } catch (RuntimeException exception) {
      cacheDirectory.close();
      throw exception;
    }
  }

  public static Command parseCommand(String fields) throws Exception {
    return CommandParser.parse(createMessage(fields), INSTRUMENT, false, false);
  }

  /** Executes a command, and expects exactly {@code expectedReports} at once. */
  public void exchange(String fields, String... expectedReports) throws Exception {
    firm.onCommand(parseCommand(fields), Duration.ZERO, RequestOrigin.CREATED_BEFORE_RESET);
    expectReports(expectedReports);
  }

  public void expectReports(String... expectedReports) {
    for (String expectedFields : expectedReports) {
      assertFields(firm.sessionStore.removeUnsentReport(), expectedFields);
    }
    assertThat(firm.sessionStore.hasUnsentReports()).as("further reports").isFalse();
    if (connection == null) {
      firm.sessionStore.confirmReports(firm.sessionStore.getSentEndIndex());
    }
  }

  /**
   * Returns the next step, in which {@code request} has {@code code} and removes {@code
   * removedQuantity}.
   */
  public FinalStep createStep(LaneRequest request, int code, long removedQuantity) {
    var step = new FinalStep(NUMBER, 1, ++lastStep, 1);
    long targetId = request.hasTarget() ? request.bookOrderId() : 0;
    boolean isAmend = request.type() == RequestType.REPLACE;
    step.result =
        new FinalStep.Result(
            request.id(),
            request.type(),
            request.getFlags(),
            targetId,
            request.price(),
            request.quantity() + (isAmend ? (int) removedQuantity : 0),
            code,
            removedQuantity << 32);
    step.request = request.matches(step.result) ? request : null;
    step.isOrderResting = code == ResultCode.RESTING;
    return step;
  }

  /** Makes the oldest request final with {@code code}. */
  public void completeRequest(int code, String... expectedReports) {
    applyStep(createStep(requests.removeFirst(), code, 0), expectedReports);
  }

  public void applyStep(FinalStep step, String... expectedReports) {
    while (!firm.continueStep(step)) {}
    expectReports(expectedReports);
  }

  /** Opens a connection, on which {@code fields} extend the Logon. */
  public void logOn(String fields, String... expectedMessages) throws Exception {
    connection = new Connection(new Socket(), null);
    firm.session.connect(
        connection,
        Logon.parse(createReceivedMessage("35=A 49=FIRM1 98=0 108=30 " + fields), nowNanos));
    expectMessages(expectedMessages);
  }

  /** Delivers a message on the connection, and expects exactly {@code expectedMessages}. */
  public List<Message> receive(String fields, String... expectedMessages) throws IOException {
    firm.session.addInput(connection, createReceivedMessage(fields + " 49=FIRM1"));
    return expectMessages(expectedMessages);
  }

  public void disconnect() {
    firm.session.endInput(connection, "closed");
    firm.session.renewBudgets();
    firm.session.processInput();
  }

  public List<Message> advanceClock(long millis, String... expectedMessages) throws IOException {
    nowNanos += millis * 1_000_000;
    firm.session.checkTimers();
    return expectMessages(expectedMessages);
  }

  /** Runs one cycle of the session, and checks all that it has sent. */
  public List<Message> expectMessages(String... expectedMessages) throws IOException {
    firm.session.renewBudgets();
    firm.session.processInput();
    firm.session.sendBacklog();

    var input = new ByteArrayInputStream(connection.removeStagedOutput());
    List<Message> messages = new ArrayList<>();
    while (input.available() > 0) {
      messages.add(MessageReader.readMessage(input));
    }
    assertThat(messages).hasSameSizeAs(expectedMessages);
    for (int index = 0; index < expectedMessages.length; index++) {
      assertFields(messages.get(index), expectedMessages[index]);
    }
    return messages;
  }

  /** Applies a step of another program in which the order {@code id} has a fill as the maker. */
  public void fillOrder(long id, Side side, int quantity, String... expectedReports) {
    var step = new FinalStep(NUMBER, 1, ++lastStep, 1);
    step.events.add(new FinalStep.Event(EventKind.MAKER_FILL, 1, id, side, 1800, quantity));
    applyStep(step, expectedReports);
  }

  @Override
  public void submitRequest(LaneRequest request, long ageNanos) {
    lastAgeNanos = ageNanos;
    requests.add(request);
  }

  @Override
  public boolean hasLogonSince(long nanos) {
    return false;
  }

  @Override
  public long getOwnerId() {
    return 1;
  }

  @Override
  public void runAfterCommit(Runnable action) {
    action.run();
  }

  @Override
  public void runAfterResults(Runnable action) {
    if (waitingActions == null) {
      action.run();
    } else {
      waitingActions.add(action);
    }
  }

  @Override
  public void close() throws IOException {
    commitChanges(lane.getFirm(NUMBER).getCommitCount(), store.takeChanges());
    firm.session.close();
    cacheDirectory.close();
  }

  private void commitChanges(long index, Map<Key, byte[]> changes) {
    var codec = new CommitCodec();
    long step = lane.getCompleteStep() + 1;
    for (byte[] record : codec.encodeCommit(new Commit(index, 1, 0, 0, changes))) {
      lane.getFirm(NUMBER).addRecord(step, record, codec::decodeCommit);
    }
    lane.advanceTo(step);
    lane.writeChanges();
  }
}
