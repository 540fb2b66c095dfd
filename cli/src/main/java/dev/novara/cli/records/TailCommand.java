package dev.novara.cli.records;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.feed.FeedFilter;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "tail",
    description = {
      "Prints final steps with their results and events as CSV.",
      "With a firm's or lane's key, other firms' steps show only their effect on the book."
    })
public final class TailCommand implements Callable<Integer> {
  private static final int DEFAULT_STEP_COUNT = 10;

  @Mixin private FeedAccess.Options options = new FeedAccess.Options();

  @Option(
      names = "--from",
      paramLabel = "STEP",
      description = "The first step. Default: the tenth from the end.")
  private @Nullable Long fromStep;

  @Option(
      names = "--to",
      paramLabel = "STEP",
      description = "The last step, which it waits for. Default: the current final step.")
  private @Nullable Long toStep;

  @Option(
      names = {"-f", "--follow"},
      description = "Keeps printing steps as they become final.")
  private boolean isFollowing;

  @Option(names = "--own", description = "Prints only the records of the key's firms.")
  private boolean isOwnLaneOnly;

  @Override
  public Integer call() {
    if (fromStep != null) {
      Ranges.checkMinimum("--from", fromStep, 1);
    }

    FeedAccess access = options.loadAccess();
    long finalStep;
    try (FeedQueries queries = access.openQueries()) {
      // Only a range with an end that depends on the final step needs a quorum.
      boolean isRangeGiven = fromStep != null && (toStep != null || isFollowing);
      finalStep =
          queries.getFinalStep(
              isRangeGiven ? 0 : Objects.requireNonNullElse(toStep, Long.MAX_VALUE));
    }
    long lastStep = toStep != null ? toStep : isFollowing ? Long.MAX_VALUE : finalStep;
    long firstStep =
        fromStep != null
            ? fromStep
            : Math.max(1, Math.min(lastStep, finalStep) - DEFAULT_STEP_COUNT + 1);
    new FeedPrinter(firstStep, lastStep)
        .printSubscription(
            access, isOwnLaneOnly ? FeedFilter.OWN_LANE : FeedFilter.ALL, isFollowing, _ -> {});
    return 0;
  }
}
