package dev.novara.gateway.upgrade;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.protocol.ResultCode.ACCEPTED;
import static dev.novara.protocol.ResultCode.RESTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.gateway.InProcessFirm;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.session.SessionStore;
import dev.novara.gateway.store.Key;
import dev.novara.protocol.ResultCode;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A firm continues from the values of the stores that earlier releases wrote. */
final class ImportedFirmTest {
  private static final Instrument INSTRUMENT = new Instrument("NOVARA", "EUR", BigDecimal.ONE);

  @TempDir private Path directory;

  /**
   * Release 0.2.0 wrote the fixture. It has sent seven reports and queued one. Its orders are for
   * 10 at 90, and four of them are between or in the two requests of a replacement.
   */
  @Test
  void opensAStoreOfVersion1Whole() throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT, readFixture("store-v1"))) {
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
    try (var subject = new InProcessFirm(directory, INSTRUMENT, readFixture("store-v1-chains"))) {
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
    try (var subject = new InProcessFirm(directory, INSTRUMENT, readFixture("store-v1-chains"))) {
      subject.expectReports("11=a3 150=5");

      subject.firm.upgradedOrders.handleClose();
      subject.firm.endRecovery();
      assertThat(subject.requests)
          .extracting(LaneRequest::command)
          .containsExactly(Command.EXPIRY, Command.EXPIRY, Command.EXPIRY);
    }
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      List.copyOf(subject.firm.pendingRequests.getRequests())
          .forEach(subject.firm.pendingRequests::removeRequest);
      subject.firm.endRecovery();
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
  void theDayFlagOfAnOrderOfVersion1FollowsItsTimeInForce() throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT, readFixture("store-v1-chains"))) {
      subject.expectReports("11=a3 150=5");
      subject.firm.endRecovery();
      subject.firm.results.failRequest(subject.requests.removeFirst());
      assertThat(subject.requests).extracting(LaneRequest::getFlags).containsExactly(12, 12, 12);
      for (int index = 0; index < 3; index++) {
        subject.completeRequest(ACCEPTED);
      }
    }
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.firm.endRecovery();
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
    try (var subject = new InProcessFirm(directory, INSTRUMENT, readFixture("store-v1-chains"))) {
      subject.expectReports("11=a3 150=5");
      subject.exchange("35=G 11=b2 41=b1 54=1 44=4 38=10 59=" + timeInForce);
      LaneRequest replacement = subject.requests.removeLast();
      subject.requests.clear();
      subject.firm.upgradedOrders.handleClose();
      subject.firm.endRecovery();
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
    assertThatThrownBy(() -> new InProcessFirm(directory, INSTRUMENT, readFixture("store-v4")))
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

  private Map<Key, byte[]> readFixture(String name) throws IOException {
    Path storeDirectory = Files.createDirectory(directory.resolve("store"));
    try (InputStream log = getClass().getResourceAsStream("/fixtures/" + name + "/00000000.jdb")) {
      Files.copy(log, storeDirectory.resolve("00000000.jdb"));
    }
    Map<Key, byte[]> values = new HashMap<>();
    Path marker = directory.resolve("marker");
    try (var store = new OldStore(storeDirectory, InProcessFirm.CLUSTER_ID, marker, marker)) {
      store
          .readValues(InProcessFirm.NUMBER)
          .forEachRemaining(entry -> values.put(entry.getKey(), entry.getValue()));
    }
    return values;
  }
}
