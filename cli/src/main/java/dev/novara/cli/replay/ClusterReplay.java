package dev.novara.cli.replay;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;

/** Replays steps through a new local cluster, and prints what its replicas report as final. */
final class ClusterReplay implements FeedListener {
  private static final long POLL_WAIT_NANOS = 100_000_000;
  private static final int MAX_FEED_FAILURE_COUNT = 30;

  private final StepFile steps;
  private final EventCsvWriter writer;

  private ClusterReplay(StepFile steps, EventCsvWriter writer) {
    this.steps = steps;
    this.writer = writer;
  }

  static void replaySteps(VenueSettings venue, StepFile steps, EventCsvWriter writer) {
    if (tryReplaySteps(venue, steps, writer, true)) {
      return;
    }
    System.err.println(
        "A failover reordered the rows. Repeating the replay, with each row final before the next.");
    if (!tryReplaySteps(venue, steps, writer, false)) {
      throw new NovaraException("another failover repeated a row; run the replay again");
    }
  }

  /** Returns false, and writes nothing, if the rows were reordered. */
  private static boolean tryReplaySteps(
      VenueSettings venue, StepFile steps, EventCsvWriter writer, boolean sendsBeforeFinality) {
    try (var cluster =
        LocalCluster.start(new LocalClusterOptions(venue, CpuLayout.createSleeping()))) {
      ClusterConfig config = cluster.getConfig();
      if (!new RowSender(steps, sendsBeforeFinality).sendRows(config)) {
        return false;
      }
      new ClusterReplay(steps, writer).readFeed(config, steps.getStepCount());
      return true;
    }
  }

  @Override
  public void onStep(FeedStep step) {
    long row = step.getStep() - RowSender.INITIAL_STEP_COUNT;
    StepBatch page = steps.readPageOfRow(row);
    int index = StepFile.getIndexInPage(row);
    if (page.getType(index) == OrderType.MALFORMED) {
      // A step without effect represents an export's recorded rejection.
      writer.beginStep(
          page.getFirm(index), OrderType.MALFORMED, 0, page.getClientOrderId(index), 0, 0, 0);
      writer.writeResult(page.getQuantity(index), 0, 0);
      return;
    }
    writer.beginStep(
        step.getFirm(),
        step.getType(),
        step.getFlags(),
        step.getClientOrderId(),
        step.getPrice(),
        step.getQuantity(),
        step.getTargetOrderId());
    writer.writeResult(step.getResultCode(), step.getRemovedPrice(), step.getRemovedQuantity());
  }

  @Override
  public void onEvent(FeedEvent event) {
    writer.writeEvent(
        event.getKind(),
        event.getMakerFirm(),
        event.getMakerOrderId(),
        event.getPrice(),
        event.getQuantity());
  }

  private void readFeed(ClusterConfig config, long lastRow) {
    try (FeedClient client =
        FeedClient.create(
            KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR),
            config.getFeedAddresses(),
            this)) {
      client.subscribe(RowSender.INITIAL_STEP_COUNT + 1, FeedFilter.ALL);
      while (client.getCompleteStep() < RowSender.INITIAL_STEP_COUNT + lastRow) {
        client.poll(POLL_WAIT_NANOS);
        if (client.getFailureCount() >= MAX_FEED_FAILURE_COUNT) {
          throw new NovaraException(
              "no replica serves row %d: %s"
                  .formatted(
                      client.getCompleteStep() + 1 - RowSender.INITIAL_STEP_COUNT,
                      client.getLastFailure()));
        }
      }
    }
  }
}
