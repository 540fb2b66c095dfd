package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.replica.feed.GeneratedLog.EventRow;
import dev.novara.replica.feed.GeneratedLog.Row;
import dev.novara.replica.feed.GeneratedLog.StepRow;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** Records the callbacks of one client, and checks their order. */
final class RecordingSubscriber implements FeedListener {
  final List<Row> rows = new ArrayList<>();
  final List<SortedMap<Integer, Long>> levelsBySide = List.of(new TreeMap<>(), new TreeMap<>());
  FeedClient client;
  boolean isPaused;
  long progressStep;
  long finalStep;
  EpochHistory history = EpochHistory.EMPTY;
  Runnable onRow = () -> {};

  @Override
  public void onGatewayRecord(
      long step, long timeMicros, int firm, DirectBuffer buffer, int offset, int length) {
    assertThat(timeMicros).isEqualTo(GeneratedLog.getTimeMicros(step));
    byte[] record = new byte[length];
    buffer.getBytes(offset, record);
    addRow(new GeneratedLog.GatewayRow(step, firm, HexFormat.of().formatHex(record)));
  }

  @Override
  public void onStep(FeedStep step) {
    checkTime(step);
    step.reportLevelChanges(this::changeLevel);
    addRow(
        new StepRow(
            step.getStep(),
            step.getEpoch(),
            step.getFirm(),
            step.getType(),
            step.getFlags(),
            step.getClientOrderId(),
            step.getTargetOrderId(),
            step.getPrice(),
            step.getQuantity(),
            step.getResultCode(),
            step.getResultDetail(),
            step.getRemovedPrice()));
  }

  @Override
  public void onEvent(FeedEvent event) {
    checkTime(event);
    event.reportLevelChanges(this::changeLevel);
    addRow(
        new EventRow(
            event.getStep(),
            event.getEpoch(),
            event.getKind(),
            event.getTakerFirm(),
            event.getTakerOrderId(),
            event.getMakerFirm(),
            event.getMakerOrderId(),
            event.getMakerSide(),
            event.getPrice(),
            event.getQuantity()));
  }

  @Override
  public void onProgress(long step) {
    assertThat(step).isGreaterThan(progressStep);
    progressStep = step;
  }

  @Override
  public void onFinality(long step, EpochHistory epochs) {
    assertThat(step).isGreaterThanOrEqualTo(finalStep);
    finalStep = step;
    history = epochs;
  }

  private void changeLevel(int side, int price, int quantityDelta) {
    levelsBySide.get(side).merge(price, (long) quantityDelta, Long::sum);
    levelsBySide.get(side).remove(price, 0L);
  }

  private static void checkTime(FeedRecord feedRecord) {
    if (feedRecord.getTimeMicros() != GeneratedLog.getTimeMicros(feedRecord.getStep())) {
      throw new AssertionError(
          "step " + feedRecord.getStep() + " has the time " + feedRecord.getTimeMicros());
    }
  }

  private void addRow(Row row) {
    if (row.step() <= progressStep) {
      throw new AssertionError(row + " arrived after progress step " + progressStep);
    }
    rows.add(row);
    onRow.run();
  }
}
