package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.certificate.Certificate;
import dev.novara.protocol.certificate.StepStatement;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.feed.GeneratedLog.EventRow;
import java.util.List;
import org.junit.jupiter.api.Test;

class FillCertificateTest extends FeedFixture {
  @Test
  void makerProvesOldRecentAndLongOrderFills() {
    log.addRandomBlocks(60);
    log.addSweep(700);
    log.addRandomBlocks(2);
    applyLog();
    List<EventRow> fills = listFills(1);
    EventRow sweepFill = fills.stream().filter(fill -> fill.price() == 500).toList().get(650);
    FeedQueries queries = openQueries(Principal.ofFirm(1));

    for (EventRow fill : List.of(fills.getFirst(), sweepFill, fills.getLast())) {
      byte[] bytes = queries.getFillCertificate(fill.step(), 1, fill.makerId(), keys).encode();
      Certificate certificate = Certificate.decode(bytes);
      certificate.verify(keys);
      StepStatement block =
          openQueries(Principal.OPERATOR).getCertificate(fill.step(), keys).statement();
      assertThat(certificate.statement())
          .isEqualTo(
              new StepStatement(
                  keys.getClusterId(),
                  fill.epoch(),
                  block.blockIndex(),
                  block.blockHash(),
                  fill.step(),
                  1,
                  0,
                  fill.makerSide(),
                  fill.makerId(),
                  0,
                  fill.price(),
                  fill.quantity(),
                  GeneratedLog.getTimeMicros(fill.step()),
                  true));
    }
  }

  @Test
  void refusesAnotherFirmsFillAndAFillThatDidNotHappen() {
    log.addSweep(3);
    applyLog();
    FeedQueries taker = openQueries(Principal.ofFirm(0));
    FeedQueries maker = openQueries(Principal.ofFirm(1));

    assertThatThrownBy(() -> taker.getFillCertificate(4, 1, 1, keys))
        .hasMessageContaining("does not permit");
    assertThatThrownBy(() -> taker.getFillCertificate(4, 0, 1, keys))
        .hasMessageContaining("did not fill");
    assertThatThrownBy(() -> maker.getFillCertificate(3, 1, 1, keys))
        .hasMessageContaining("did not fill");
    assertThatThrownBy(() -> maker.getFillCertificate(4, 1, 4, keys))
        .hasMessageContaining("did not fill");
    assertThatThrownBy(() -> maker.getFillCertificate(5, 1, 1, keys))
        .hasMessageContaining("not final");
    assertThatThrownBy(() -> maker.requestSnapshot(0, 0)).hasMessageContaining("does not permit");
    assertThat(maker.getFillCertificate(4, 1, 3, keys).statement().quantity()).isEqualTo(1);
  }

  /** A FILL_VOTE for that number would match the anonymous record of another firm's fill. */
  @Test
  void noKeyOfAParticipantCoversTheNumberOfHiddenFirms() {
    for (int lane = 0; lane < GeneratedLog.VENUE.laneCount(); lane++) {
      var access = new FirmAccess(GeneratedLog.VENUE, Principal.ofLane(lane));

      assertThat(access.ownsFirm(lane)).isTrue();
      assertThat(access.ownsFirm(FeedRecord.HIDDEN_FIRM)).isFalse();
    }
  }

  private List<EventRow> listFills(int makerFirm) {
    return log.rows.stream()
        .filter(EventRow.class::isInstance)
        .map(EventRow.class::cast)
        .filter(event -> event.kind() == EventBatch.TRADE && event.makerFirm() == makerFirm)
        .toList();
  }
}
