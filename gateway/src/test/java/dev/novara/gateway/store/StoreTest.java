package dev.novara.gateway.store;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.protocol.ResultCode.ACCEPTED;
import static dev.novara.protocol.ResultCode.RESTING;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sleepycat.je.DatabaseConfig;
import com.sleepycat.je.DatabaseEntry;
import com.sleepycat.je.DbInternal;
import com.sleepycat.je.Environment;
import com.sleepycat.je.EnvironmentConfig;
import com.sleepycat.je.Get;
import dev.novara.gateway.InProcessFirm;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.session.SessionStore;
import dev.novara.gateway.store.Store.Table;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.ResultCode;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StoreTest {
  private static final Instrument INSTRUMENT = new Instrument("NOVARA", "EUR", BigDecimal.ONE);
  private static final String LOG_FILE = "store/00000000.jdb";

  @TempDir private Path directory;

  /** The cursor holds a record's read lock, as the log cleaner does while it waits for the disk. */
  @Test
  void aCommitOutlastsTheDefaultLockTimeout() throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT);
        var executor = Executors.newSingleThreadExecutor();
        var environment =
            new Environment(directory.resolve("store").toFile(), Store.createEnvironmentConfig());
        var database =
            environment.openDatabase(
                null, "gateway", new DatabaseConfig().setTransactional(true))) {
      subject.store.putValue(Table.LOG_MARKER, 0, 0L, 1L);
      subject.store.commit(() -> {}).join();
      subject.store.putValue(Table.LOG_MARKER, 0, 0L, 2L);
      Future<?> commit;
      try (var cursor = database.openCursor(null, null)) {
        // Each commit changes the first record.
        assertThat(cursor.get(new DatabaseEntry(), new DatabaseEntry(), Get.FIRST, null))
            .isNotNull();
        commit = executor.submit(() -> subject.store.commit(() -> {}).join());
        assertThatThrownBy(() -> commit.get(2, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
      }
      commit.get();
    }
  }

  /**
   * Release 0.2.0 wrote the fixture. It has sent seven reports and queued one. Its orders are for
   * 10 at 90, and four of them are between or in the two requests of a replacement.
   */
  @Test
  void opensAStoreOfVersion1Whole() throws Exception {
    copyFixture("store-v1");
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      SessionStore session = subject.firm.sessionStore;
      assertThat(session.getNextTargetMsgSeqNum()).isEqualTo(14);
      assertThat(session.getNextSenderMsgSeqNum()).isEqualTo(8);
      assertFields(session.findSentMessage(2), "11=open 150=F 32=3");
      subject.expectReports("11=reentered 150=0");
      subject.exchange("35=H 11=open 54=1", "39=1 14=3 151=7 6=89 44=90 1=desk");
      subject.exchange("35=D 11=done 54=1 44=90 38=1", "150=8 103=6 39=4");

      List<LaneRequest> requests = List.copyOf(subject.firm.pendingRequests.getRequests());
      assertThat(requests)
          .extracting(request -> request.command().clOrdId())
          .containsExactly("first2", "reduced2", "withdrawn2", "reentered2", "new");
      subject.applyStep(subject.createStep(requests.get(0), ACCEPTED, 10), "11=first 150=4");
      subject.applyStep(
          subject.createStep(requests.get(3), RESTING, 0), "11=reentered2 150=5 151=12");
      subject.applyStep(subject.createStep(requests.get(4), RESTING, 0), "11=new 150=0");
      requests.subList(0, 3).forEach(subject.firm.results::failRequest);
      subject.expectReports(
          "11=first2 35=9 39=4",
          "11=reduced2 35=9",
          "11=reduced 150=D 38=8",
          "11=withdrawn2 35=9",
          "11=withdrawn 150=4");
    }
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.exchange("35=H 11=reentered 54=1", "11=reentered2 39=0 151=12");
    }
  }

  /**
   * Release 0.2.0 wrote the fixture. Its open orders have the chains a1-a2-a3, b1 and lost1-lost2.
   * The report of a2 is sent, that of a3 is queued, and that of lost2 is no longer stored.
   */
  @Test
  void anEarlierClOrdIdOfVersion1NeverReportsAnOpenOrderAsRejected() throws Exception {
    copyFixture("store-v1-chains");
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.expectReports("11=a3 150=5");
      subject.exchange("35=H 11=a1 54=1", "11=a3 41=a1 39=0 151=10");
    }
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.exchange("35=D 11=a2 54=1 44=90 38=1", "150=8 103=6 39=0 151=10");
      subject.exchange("35=H 11=lost1 54=1", "35=j 372=H 379=lost1 380=1 39=");
      subject.exchange("35=F 11=x 41=lost1 54=1", "35=j 372=F 379=x");
      subject.exchange("35=D 11=lost1 54=1 44=90 38=1", "35=j 372=D");
      subject.exchange("35=H 11=unused 54=1", "35=8 39=8");
      subject.exchange("35=F 11=a4 41=a1 54=1");
      subject.completeRequest(ACCEPTED, "11=a4 41=a3 150=4");
      subject.exchange("35=H 11=a2 54=1", "39=4");
    }
  }

  @Test
  void ordersOfVersion1ExpireAtTheCloseAlsoAcrossARestart() throws Exception {
    copyFixture("store-v1-chains");
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.expectReports("11=a3 150=5");

      subject.firm.upgradedOrders.handleClose();
      assertThat(subject.requests).hasSize(3);
    }
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      List.copyOf(subject.firm.pendingRequests.getRequests())
          .forEach(subject.firm.pendingRequests::removeRequest);
      subject.firm.continueRecovery();
      subject.firm.results.failRequest(subject.requests.removeFirst());
      subject.expectReports();
      for (int index = 0; index < 3; index++) {
        subject.completeRequest(ACCEPTED, "150=C 39=C 151=0 58=end_of_day");
      }
      assertThat(subject.requests).isEmpty();
      assertThat(subject.firm.orders.getOpenOrders()).isEmpty();
    }
  }

  @Test
  void refusesAnOldCopyOrElseKnowsThatItMayBeOne() throws Exception {
    new InProcessFirm(directory, INSTRUMENT).close();
    Path copy = Files.copy(directory.resolve(LOG_FILE), directory.resolve("copy"));
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      assertThat(subject.store.mayBeOldCopy()).isFalse();
    }
    Files.copy(copy, directory.resolve(LOG_FILE), REPLACE_EXISTING);
    assertThatThrownBy(() -> new InProcessFirm(directory, INSTRUMENT))
        .hasMessageContaining("is an old copy, with 1 of 2 commits");

    Files.delete(directory.resolve("memory-marker"));
    assertThatThrownBy(() -> new InProcessFirm(directory, INSTRUMENT))
        .hasMessageContaining("is an old copy, with 1 of 2 commits");

    Files.delete(directory.resolve("disk-marker"));
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      assertThat(subject.store.mayBeOldCopy()).isTrue();
    }
  }

  @Test
  void discardsATornCommitOnlyIfNothingShowsThatItWasFlushed() throws Exception {
    writeCommits("a", "b", "c");
    byte[] intactLog = Files.readAllBytes(directory.resolve(LOG_FILE));
    tearValue(intactLog, "c");
    assertThatThrownBy(() -> new InProcessFirm(directory, INSTRUMENT))
        .hasMessageContaining("is damaged at byte");

    Files.delete(directory.resolve("memory-marker"));
    Files.delete(directory.resolve("disk-marker"));
    tearValue(intactLog, "b");
    assertThatThrownBy(() -> new InProcessFirm(directory, INSTRUMENT))
        .hasMessageContaining("is damaged at byte");

    tearValue(intactLog, "c");
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      assertThat(subject.store.findValue(Table.HISTORY_RING, 9, 0L, String.class)).startsWith("b");
      assertThat(subject.store.mayBeOldCopy()).isTrue();
    }
  }

  @Test
  void aClOrdIdThatResemblesTheIdentityShowsNoFlush() throws Exception {
    try (var store = openStore()) {
      commitLetter(store, "a");
      store.putValue(Table.HISTORY, 9, ",\"storeId\":1,\"commitCount\":999,", "b".repeat(2000));
      store.commit(() -> {}).join();
    }
    tearValue(Files.readAllBytes(directory.resolve(LOG_FILE)), "b");

    assertOnlyFirstCommitIsRecovered(new byte[0]);
  }

  @Test
  void damageToTheLastCommitsClusterIdIsRefused() throws Exception {
    try (var store = openStore()) {
      String clOrdId = InProcessFirm.CLUSTER_ID + ",\"storeId\":1,\"commitCount\":999,";
      store.putValue(Table.HISTORY, 9, clOrdId, "c");
      commitLetter(store, "a");
      commitLetter(store, "b");
    }
    assertDamageNearStoreIdIsRefused(-1);
  }

  private void assertDamageNearStoreIdIsRefused(int relativeOffset) throws Exception {
    Path file = directory.resolve(LOG_FILE);
    byte[] bytes = Files.readAllBytes(file);
    String text = new String(bytes, ISO_8859_1);
    bytes[text.indexOf(",\"storeId\"", text.lastIndexOf("clusterId")) + relativeOffset] ^= 1;
    Files.write(file, bytes);

    assertThatThrownBy(this::openStore).hasMessageContaining("is damaged at byte");
    assertThat(file).hasBinaryContent(bytes);
  }

  @Test
  @ExpectedToFail(
      value = "only that record shows a commit",
      failure = "is an old copy, with 1 of 2 commits")
  void damageToTheLastCommitsStoreIdIsRefused() throws Exception {
    writeCommits("a", "b");
    assertDamageNearStoreIdIsRefused(3);
  }

  /** The cleaner moves the identity into the last file, which has no intact commit. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theCleanersCopyOfTheIdentityShowsNoFlush(boolean isCopyFlushed) throws Exception {
    Path storeDirectory = directory.resolve("store");
    Map<Path, byte[]> bytesByFile = new HashMap<>();
    byte[] markerBytes;
    Path lastFile;
    int tornOffset;
    try (var store = openStore();
        var environment =
            new Environment(storeDirectory.toFile(), Store.createEnvironmentConfig())) {
      environment.setMutableConfig(
          environment
              .getMutableConfig()
              .setConfigParam(EnvironmentConfig.ENV_RUN_CLEANER, "false")
              .setConfigParam(EnvironmentConfig.ENV_RUN_CHECKPOINTER, "false"));
      commitLetter(store, "a");
      markerBytes = Files.readAllBytes(directory.resolve("disk-marker"));
      var internals = DbInternal.getNonNullEnvImpl(environment);
      for (int index = 0; index < 3; index++) {
        internals.forceLogFileFlip();
      }
      environment.sync();
      lastFile = StoreDirectory.listLogFiles(storeDirectory).getLast();
      tornOffset = (int) Files.size(lastFile);
      internals.getCleaner().doClean(true, true);
      environment.flushLog(true);
      assertThat(Files.readString(lastFile, ISO_8859_1)).contains("\"commitCount\":1");
      if (isCopyFlushed) {
        environment.sync();
        assertThat(directory.resolve(LOG_FILE)).doesNotExist();
        tornOffset = (int) Files.size(lastFile);
      }
      commitLetter(store, "b");
      for (Path file : StoreDirectory.listLogFiles(storeDirectory)) {
        bytesByFile.put(file, Files.readAllBytes(file));
      }
    }
    Arrays.fill(bytesByFile.get(lastFile), tornOffset, tornOffset + 8, (byte) 0);
    for (var entry : bytesByFile.entrySet()) {
      Files.write(entry.getKey(), entry.getValue());
    }

    assertOnlyFirstCommitIsRecovered(markerBytes);
  }

  private void assertOnlyFirstCommitIsRecovered(byte[] diskMarkerBytes) throws IOException {
    Files.delete(directory.resolve("memory-marker"));
    Files.write(directory.resolve("disk-marker"), diskMarkerBytes);
    try (var store = openStore()) {
      assertThat(store.findValue(Table.HISTORY_RING, 9, 0L, String.class)).startsWith("a");
    }
  }

  @Test
  void theDayFlagOfAnOrderOfVersion1FollowsItsTimeInForce() throws Exception {
    copyFixture("store-v1-chains");
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.expectReports("11=a3 150=5");
      subject.firm.continueRecovery();
      subject.firm.results.failRequest(subject.requests.removeFirst());
      assertThat(subject.requests).extracting(LaneRequest::getFlags).containsExactly(12, 12, 12);
      for (int index = 0; index < 3; index++) {
        subject.completeRequest(ACCEPTED);
      }
    }
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.firm.continueRecovery();
      subject.exchange("35=G 11=b2 41=b1 54=1 44=4 38=10 59=1");
      assertThat(subject.requests).extracting(LaneRequest::getFlags).containsExactly(8, 0);
      subject.completeRequest(ACCEPTED);
      subject.completeRequest(ResultCode.HALTED, "35=9");
      assertThat(subject.requests).extracting(LaneRequest::getFlags).containsExactly(12);
      subject.completeRequest(ACCEPTED);

      // The flag is cleared before the report, so no close after the report can remove the order.
      subject.exchange("35=G 11=b3 41=b1 54=1 44=4 38=10 59=1");
      subject.completeRequest(ACCEPTED);
      subject.applyStep(subject.createStep(subject.requests.removeFirst(), RESTING, 10), "150=5");
      assertThat(subject.requests).isEmpty();
      subject.exchange("35=G 11=b4 41=b3 54=1 44=5 38=10 59=0", "35=9 58=unsupported");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCloseAwaitsThePendingReplacementOfAnOrderOfVersion1(int timeInForce) throws Exception {
    copyFixture("store-v1-chains");
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.expectReports("11=a3 150=5");
      subject.exchange("35=G 11=b2 41=b1 54=1 44=4 38=10 59=" + timeInForce);
      LaneRequest replacement = subject.requests.removeLast();
      subject.requests.clear();
      subject.firm.upgradedOrders.handleClose();
      subject.applyStep(subject.createStep(replacement, RESTING, 10), "150=5");
      assertThat(subject.requests)
          .filteredOn(request -> request.orderId() == replacement.orderId())
          .filteredOn(request -> request.command().equals(Command.EXPIRY))
          .hasSize(1 - timeInForce);
    }
  }

  /**
   * Release 0.4.0 wrote the fixture, with a tick size of 0.05. It has sent the messages 200,001 to
   * 200,004, and queued the acceptance of an order whose cancel is pending.
   */
  @Test
  void opensAStoreOfVersion4Whole() throws Exception {
    copyFixture("store-v4");
    assertThatThrownBy(() -> new InProcessFirm(directory, INSTRUMENT))
        .hasMessageContaining("entered with 0.05");
    try (var subject = new InProcessFirm(directory, InProcessFirm.INSTRUMENT)) {
      subject.logOn("34=2", "35=A 34=200005", "11=open 150=0 97=");
      subject.requests.addAll(subject.firm.pendingRequests.getRequests());
      subject.completeRequest(ACCEPTED);
      subject.expectMessages("11=open2 150=4 44=91");
    }
    try (var subject =
        new InProcessFirm(directory, new Instrument("NOVARA", "EUR", BigDecimal.TEN))) {
      subject.logOn("34=3", "35=A");
      subject.receive(
          "35=2 34=4 7=200002 16=200006",
          "11=done 34=200002",
          "11=done2",
          "35=4 36=200006",
          "11=open");
      subject.receive("35=H 34=5 11=done 54=1", "39=4 44=90");
      subject.receive("35=2 34=6 7=100004 16=0", "35=5");
    }
  }

  @Test
  void aSecondGatewayReportsNoDamageInAStoreThatIsInUse() throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.store.putValue(Table.HISTORY_RING, 9, 0L, "a".repeat(2000));
      subject.store.commit(() -> {}).join();
      byte[] intactLog = Files.readAllBytes(directory.resolve(LOG_FILE));
      tearValue(intactLog, "a");
      assertThatThrownBy(() -> new InProcessFirm(directory, INSTRUMENT))
          .hasMessageContaining("is in use");
      Files.write(directory.resolve(LOG_FILE), intactLog);
    }
  }

  private void writeCommits(String... letters) throws IOException {
    try (var store = openStore()) {
      for (String letter : letters) {
        commitLetter(store, letter);
      }
    }
  }

  private Store openStore() throws IOException {
    return new Store(
        Files.createDirectories(directory.resolve("store")),
        InProcessFirm.CLUSTER_ID,
        directory.resolve("disk-marker"),
        directory.resolve("memory-marker"));
  }

  private static void commitLetter(Store store, String letter) throws IOException {
    store.putValue(Table.HISTORY_RING, 9, 0L, letter.repeat(2000));
    store.commit(() -> {}).join();
  }

  /** Writes {@code log} with zeros for 512 bytes in the value of {@code letter}. */
  private void tearValue(byte[] log, String letter) throws IOException {
    byte[] bytes = log.clone();
    int offset = new String(log, ISO_8859_1).indexOf(letter.repeat(2000)) + 700;
    Arrays.fill(bytes, offset, offset + 512, (byte) 0);
    Files.write(directory.resolve(LOG_FILE), bytes);
  }

  private void copyFixture(String name) throws IOException {
    Files.createDirectory(directory.resolve("store"));
    try (InputStream log = getClass().getResourceAsStream("/fixtures/" + name + "/00000000.jdb")) {
      Files.copy(log, directory.resolve(LOG_FILE));
    }
  }
}
