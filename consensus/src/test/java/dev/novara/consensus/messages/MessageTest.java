package dev.novara.consensus.messages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.codec.ElectionRequestDecoder;
import dev.novara.consensus.codec.JoinDecoder;
import dev.novara.consensus.codec.PollReportDecoder;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.codec.ReplicaStatusDecoder;
import dev.novara.consensus.codec.ReportDecoder;
import dev.novara.consensus.codec.SnapshotChunkDecoder;
import dev.novara.consensus.codec.VoteDecoder;
import dev.novara.consensus.log.LogEnd;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class MessageTest {
  // Frames of version 8. They never change.
  private static final String VOTE_FRAME =
      "2500050001000800"
          + "0700000000000000"
          + "6400000000000000"
          + "feffffffffffffff"
          + "0900000000000000"
          + "03000000"
          + "02";
  private static final String HISTORY_FRAME =
      "0500010001000800"
          + "00000000"
          + "01"
          + "18000000"
          + "01000000"
          + "03000000"
          + "0500000000000000"
          + "0200000000000000";
  private static final EpochHistory HISTORY = EpochHistory.EMPTY.withEpoch(3, 5, 2);

  private final MessageWriter writer = new MessageWriter();
  private final MessageReader reader = new MessageReader();

  @Test
  void aVoteKeepsItsLayout() {
    writer
        .beginVote()
        .flushedBlockIndex(7)
        .flushedStep(100)
        .hashPrefix(-2)
        .lastBlockIndex(9)
        .epoch(3)
        .state(ReplicaState.SYNCED)
        .appliedStep(90)
        .appliedStepsPerSecond(5)
        .gatewaySubscribed(MessageWriter.toFlag(true));

    assertThat(captureFrame())
        .isEqualTo(
            "36" + toVersion(10, VOTE_FRAME).substring(2) + "5a00000000000000050000000000000001");
    assertThat(wrapFrame(VOTE_FRAME)).isEqualTo(VoteDecoder.TEMPLATE_ID);
    assertThat(reader.readFields(new VoteDecoder()).hashPrefix()).isEqualTo(-2);
    var report = new ApplierReport.Copy();
    report.copyFrom(reader.readFields(new VoteDecoder()));
    assertThat(report.getAppliedStep()).isZero();
    assertThat(report.hasGateway()).isFalse();
  }

  @Test
  void aHistoryUpdateKeepsItsLayout() {
    writer.writeHistoryUpdate(0, HISTORY.entries(), true);

    assertThat(captureFrame()).isEqualTo(toVersion(10, HISTORY_FRAME));
    assertThat(readHistory(HISTORY_FRAME)).isEqualTo(HISTORY);
  }

  @Test
  void aPollReportCarriesEveryFirmNumber() {
    var sent = new PollReport();
    sent.reset(7, 10);
    List.of(0, 63, 64, 1000, 4095).forEach(sent.getFirms()::set);
    sent.setIdentity(8, 9);
    List.of(2, 4094).forEach(sent.getDueFirms()::set);
    sent.setDecisionStep(63, 77);
    sent.setSilentNanos(1, 25);
    sent.setSilentNanos(63, Long.MAX_VALUE);
    sent.write(writer);
    var received = new PollReport();
    received.getFirms().set(5);

    assertThat(wrapFrame(captureFrame())).isEqualTo(PollReportDecoder.TEMPLATE_ID);
    received.read(reader.readFields(new PollReportDecoder()));

    assertThat(received).usingRecursiveComparison().isEqualTo(sent);
  }

  @Test
  void everyTruncationOfAFrameIsRefused() {
    for (int length = 0; length < HISTORY_FRAME.length(); length += 2) {
      String frame = HISTORY_FRAME.substring(0, length);
      assertThatThrownBy(() -> readHistory(frame)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void aHistoryUpdateCannotKeepEntriesThatWereNotSent() {
    writer.writeHistoryUpdate(1, HISTORY.entries(), true);

    assertThatThrownBy(() -> readHistory(captureFrame()))
        .hasMessage("history update keeps 1 of 0 epochs");
  }

  @Test
  void aSnapshotPrefixMaySpanChunks() {
    byte[] prefix = BookSnapshot.encodePrefix(LogPosition.START, HISTORY);
    byte[] head = Arrays.copyOf(prefix, 3);
    byte[] content = {7};

    BookSnapshot snapshot =
        BookSnapshot.decode(List.of(head, Arrays.copyOfRange(prefix, 3, prefix.length), content));

    assertThat(snapshot).isEqualTo(new BookSnapshot(LogPosition.START, HISTORY, List.of(content)));
    assertThatThrownBy(() -> BookSnapshot.decode(List.of(head, content)))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void fieldsThatALaterVersionHasAppendedAreSkipped() {
    String frame = "0700010001000b00" + "00000000" + "01" + "abcd" + HISTORY_FRAME.substring(26);

    assertThat(readHistory(frame)).isEqualTo(HISTORY);
  }

  @Test
  void anotherVersionIsRefusedByName() {
    assertThatThrownBy(() -> wrapFrame("04000c0001000100"))
        .isInstanceOf(UnsupportedVersionException.class)
        .hasMessageContainingAll("version 8", "version 1");
  }

  @Test
  void onlyAMessageOfVersion8MayLackItsAppendedFields() {
    String frame = "0a00170001000800" + "0700000000000000" + "0101" + "01000000" + "2a";

    wrapFrame(frame);
    assertThat(reader.readFields(new SnapshotChunkDecoder()).finalBlockIndex())
        .isEqualTo(SnapshotChunkDecoder.finalBlockIndexNullValue());
    reader.beginData();
    assertThat(reader.readBytes()).containsExactly(42);

    wrapFrame(toVersion(9, frame));
    assertThatThrownBy(() -> reader.readFields(new SnapshotChunkDecoder()))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void messagesOfVersion8HaveNeitherARestoreIdNorGatewayMasks() {
    wrapFrame("0c000c0001000800" + "03000000" + "0100000000000000");
    assertThat(reader.readFields(new JoinDecoder()).restoreId()).isZero();
    wrapFrame("11000a0001000800" + "01".repeat(17));
    assertThat(reader.readFields(new ElectionRequestDecoder()).restoreId()).isZero();
    wrapFrame("7e00020001000800" + "01".repeat(126));
    assertThat(reader.readFields(new ReplicaStatusDecoder()).restoreId()).isZero();
    wrapFrame("5600060001000800" + "01".repeat(86));
    assertThat(reader.readFields(new ReportDecoder()).gatewayMasks(0)).isZero();
  }

  @Test
  void aPollReportOfVersion8HasNoDueFirm() {
    var report = new PollReport();
    report.reset(7, 10);
    report.getFirms().set(3);
    report.getDueFirms().set(4);
    report.write(writer);
    // 668 bytes are the fields of version 8.
    wrapFrame("9c02120001000800" + captureFrame().substring(16, 16 + 2 * 668));

    report.read(reader.readFields(new PollReportDecoder()));

    assertThat(report.getFirms().stream()).containsExactly(3);
    assertThat(report.getDueFirms().stream()).isEmpty();
  }

  @Test
  void aStatusOfVersion9HasNoFormerEnd() {
    String frame = "8600020001000900" + "01".repeat(134);

    wrapFrame(frame);
    ReplicaStatusDecoder status = reader.readFields(new ReplicaStatusDecoder());

    assertThat(new LogEnd(status.formerEpoch(), status.formerBlockIndex()))
        .isEqualTo(LogEnd.UNKNOWN);
    wrapFrame(toVersion(10, frame));
    assertThatThrownBy(() -> reader.readFields(new ReplicaStatusDecoder()))
        .isInstanceOf(MalformedDataException.class);
  }

  private static String toVersion(int version, String frame) {
    return frame.substring(0, 12) + "%02x00".formatted(version) + frame.substring(16);
  }

  private EpochHistory readHistory(String frame) {
    wrapFrame(frame);
    var receiver = new HistoryReceiver();
    receiver.onHistoryUpdate(reader);
    return receiver.getHistory();
  }

  private int wrapFrame(String frame) {
    byte[] bytes = HexFormat.of().parseHex(frame);
    return reader.wrap(new UnsafeBuffer(bytes), 0, bytes.length);
  }

  private String captureFrame() {
    var frame = new StringBuilder();
    writer.sendTo(
        new Connection() {
          @Override
          public Principal getPeer() {
            return Principal.OPERATOR;
          }

          @Override
          public boolean send(DirectBuffer buffer, int offset, int length) {
            byte[] bytes = new byte[length];
            buffer.getBytes(offset, bytes);
            HexFormat.of().formatHex(frame, bytes);
            return true;
          }

          @Override
          public int getQueuedBytes() {
            return 0;
          }

          @Override
          public void close() {
            throw new AssertionError("the writer closed a connection that took its frame");
          }
        });
    return frame.toString();
  }
}
