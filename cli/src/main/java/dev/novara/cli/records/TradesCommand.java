package dev.novara.cli.records;

import dev.novara.cli.FeedAccess;
import dev.novara.cli.FeedNames;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.OrderLabels;
import dev.novara.cluster.command.OrderLabels.Label;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.feed.StoredFeed;
import dev.novara.replica.storage.StoredLog;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "trades",
    description = {
      "Prints the final trades as CSV, from the running replicas or from one replica's files.",
      "It fails unless it can read every step of the range."
    })
public final class TradesCommand implements Callable<Integer> {
  private static final String HEADER =
      "step,time,price,quantity,taker_side,taker_firm,taker_order_id,maker_firm,maker_order_id,trade_id";
  private static final String LABEL_HEADER =
      ",taker_account,taker_cl_ord_id,maker_account,maker_cl_ord_id";

  @Mixin private FeedAccess.Options options = new FeedAccess.Options();
  @Mixin private StepRange range = new StepRange();
  @Mixin private StoredRangePrinter filePrinter = new StoredRangePrinter();

  @Option(names = "--firm", paramLabel = "N", description = "Prints only this firm's trades.")
  private @Nullable Integer firm;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description =
          "Reads this replica directory and its archive. It needs no cluster file or key.")
  private @Nullable Path directory;

  @Option(
      names = "--no-labels",
      description = "Omits the columns of Account and ClOrdID, which can need earlier steps.")
  private boolean omitsLabels;

  @Override
  public Integer call() {
    range.checkOptions();
    if (firm != null) {
      Ranges.checkRange("--firm", firm, 0, Limits.MAX_FIRMS - 1);
    }
    if (directory == null) {
      printFromFeed(options.loadAccess());
    } else if (options.isKeySelected()) {
      throw new NovaraException(
          "--directory shows every firm and its ids, so it excludes --lane and --key-of-firm");
    } else {
      printFromFiles(ReplicaDirectoryParameter.openLogWithArchive(directory));
    }
    return 0;
  }

  private void printFromFeed(FeedAccess access) {
    Principal self = access.credentials().getSelf();
    if (firm != null && !self.coversFirm(firm, access.config().venue())) {
      throw new NovaraException("the key of " + self + " does not cover firm " + firm);
    }
    try (FeedQueries queries = access.openQueries()) {
      printFromFeed(access, queries);
    }
  }

  private void printFromFeed(FeedAccess access, FeedQueries queries) {
    long finalStep = queries.getFinalStep(range.getMaxStep());
    var printer =
        new TradePrinter(range.getFirstStep(), range.getLastStep(finalStep, "final step"));
    FeedFilter filter = firm == null ? FeedFilter.ALL : FeedFilter.OWN_LANE;
    if (access.credentials().getSelf().equals(Principal.OPERATOR)) {
      filter = FeedFilter.GATEWAY;
      printer.findLabelsIn(new FeedRecordSource(access, queries, printer.lastStep));
    }
    printer.printSubscription(
        access,
        filter,
        false,
        ProgressReporter.startForSteps(printer.firstStep, printer.lastStep)::addProgress);
    printer.checkOutput();
  }

  private void printFromFiles(StoredLog log) {
    long firstStep = range.getFirstStoredStep(log);
    String lossDefect = range.hasLastStep() ? null : log.findLossDefect();
    if (lossDefect != null) {
      throw new NovaraException(
          "the files are not intact: " + lossDefect + "; read another replica, or give --to");
    }
    String lastName = "last step that the files show as final";
    long lastStep;
    if (log.recordsFinality()) {
      lastStep = range.getLastStep(log.findFinalStep(), lastName);
    } else if (range.hasLastStep()) {
      lastStep = range.getLastStep(log.findLastStep(), "last stored step");
    } else {
      throw new NovaraException(
          "files of version 1 do not show whether steps %d to %d became final or were revoked: choose the last step with --to"
              .formatted(log.findFinalStep() + 1, log.findLastStep()));
    }
    filePrinter.printRange(
        log,
        firstStep,
        lastStep,
        TradePrinter::new,
        defect -> {
          throw new NovaraException(defect + "; read another replica");
        });
    range.printEndOfFiles(lastStep, lastName);
  }

  private final class TradePrinter extends RecordPrinter {
    /** Is null with {@code --no-labels}, and for a key that gets no gateway records. */
    private @Nullable LabelFinder labels;

    TradePrinter(long firstStep, long lastStep) {
      super(omitsLabels ? HEADER : HEADER + LABEL_HEADER, firstStep, lastStep);
    }

    void findLabelsIn(LabelFinder.Source source) {
      labels =
          ServiceLoader.load(OrderLabels.class).stream()
              .findFirst()
              .filter(_ -> !omitsLabels)
              .map(provider -> new LabelFinder(provider, source, firstStep))
              .orElse(null);
    }

    @Override
    void prepareFeed(StoredLog log, StoredFeed feed) {
      feed.setGatewayRecordListener(this::onGatewayRecord);
      findLabelsIn(
          new LabelFinder.Source() {
            @Override
            public long findFirstRecordStep(int orderFirm) {
              return feed.getFirstRecordStep(orderFirm);
            }

            @Override
            public void readRecords(long fromStep, long toStep, FeedListener listener) {
              try (var earlierFeed = new StoredFeed(log, false, _ -> {})) {
                earlierFeed.setGatewayRecordListener(listener::onGatewayRecord);
                earlierFeed.readRecords(
                    fromStep,
                    toStep,
                    feedRecord -> {
                      if (feedRecord instanceof FeedStep step) {
                        listener.onStep(step);
                      }
                      return true;
                    },
                    defect -> {
                      throw new NovaraException(defect);
                    });
              }
            }
          });
    }

    @Override
    public void onGatewayRecord(
        long step, long timeMicros, int recordFirm, DirectBuffer buffer, int offset, int length) {
      if (labels != null) {
        labels.onGatewayRecord(step, timeMicros, recordFirm, buffer, offset, length);
      }
    }

    @Override
    public void onStep(FeedStep step) {
      if (labels != null) {
        labels.onStep(step);
      }
    }

    @Override
    boolean printsSteps() {
      return false;
    }

    @Override
    public void onEvent(FeedEvent event) {
      if (event.getKind() == EventBatch.TRADE
          && event.getStep() <= lastStep
          && (firm == null || firm == event.getTakerFirm() || firm == event.getMakerFirm())) {
        // A failure must not leave a part of the row.
        Label takerLabel =
            findLabel(event.getTakerFirm(), event.getTakerOrderId(), event.getStep());
        Label makerLabel =
            findLabel(event.getMakerFirm(), event.getMakerOrderId(), event.getStep());
        rows.append(event.getStep()).append(',');
        rows.append(timeFormat.formatTime(event.getTimeMicros())).append(',');
        rows.append(event.getPrice()).append(',').append(event.getQuantity()).append(',');
        rows.append(FeedNames.getSideName(event.getMakerSide() ^ OrderFlags.SELL)).append(',');
        rows.append(formatFirm(event.getTakerFirm())).append(',');
        rows.append(formatNonzero(event.getTakerOrderId())).append(',');
        rows.append(formatFirm(event.getMakerFirm())).append(',');
        rows.append(formatNonzero(event.getMakerOrderId())).append(',');
        rows.append(
            FeedRecord.formatRecordId(
                event.getStep(), event.getRecordIndex(), event.getTimeMicros()));
        if (!omitsLabels) {
          appendLabel(takerLabel);
          appendLabel(makerLabel);
        }
        rows.append('\n');
      }
    }

    private Label findLabel(int orderFirm, long orderId, long step) {
      return labels == null ? Label.NONE : labels.findLabel(orderFirm, orderId, step);
    }

    private void appendLabel(Label label) {
      rows.append(',').append(CsvText.formatCell(label.account()));
      rows.append(',').append(CsvText.formatCell(label.clOrdId()));
    }
  }
}
