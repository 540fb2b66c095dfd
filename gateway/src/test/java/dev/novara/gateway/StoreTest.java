package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.protocol.ResultCode.ACCEPTED;
import static dev.novara.protocol.ResultCode.RESTING;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoreTest {
  private static final Instrument INSTRUMENT = new Instrument("NOVARA", BigDecimal.ONE);
  private static final String LOG_FILE = "store/00000000.jdb";

  @TempDir private Path directory;

  /**
   * Release 0.2.0 wrote the fixture. It has sent seven reports and queued one. Its orders are for
   * 10 at 90, and four of them are between or in the two requests of a replacement.
   */
  @Test
  void opensAStoreOfVersion1Whole() throws Exception {
    Files.createDirectory(directory.resolve("store"));
    try (InputStream fixture = getClass().getResourceAsStream("/fixtures/store-v1/00000000.jdb")) {
      Files.copy(fixture, directory.resolve(LOG_FILE));
    }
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

    Files.delete(directory.resolve("marker"));
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      assertThat(subject.store.mayBeOldCopy()).isTrue();
    }
  }
}
