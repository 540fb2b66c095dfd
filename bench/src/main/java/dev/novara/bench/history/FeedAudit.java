package dev.novara.bench.history;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.certificate.StepStatement;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.net.KeyDirectory;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Audits replicas whose directories are not readable here. The feed supplies the final steps with
 * the results of a replica's own replay.
 */
public final class FeedAudit implements LogAudit, FeedListener {
  private static final long POLL_NANOS = 10_000_000;
  private static final long PROGRESS_TIMEOUT_NANOS = 30_000_000_000L;

  private final Function<FeedListener, FeedClient> clientFactory;
  private final FeedQueries queries;
  private final KeyDirectory keys;
  private final HistoryDigests digests;
  private final EventBatch eventBatch = new EventBatch(1);
  private long lastStep;
  private long endStep;
  private long firstMissingStep;
  private int finalDepth;

  /** Audits the steps after {@code baseStep}. The clients must have the operator's credentials. */
  public FeedAudit(
      Function<FeedListener, FeedClient> clientFactory,
      FeedQueries queries,
      KeyDirectory keys,
      long baseStep,
      HistoryDigests digests) {
    this.keys = keys;
    this.queries = queries;
    this.clientFactory = clientFactory;
    this.digests = digests;
    lastStep = baseStep;
  }

  @Override
  public void finishAudit(long[] finalSteps, Violations violations) {
    endStep = Arrays.stream(finalSteps).max().orElseThrow();
    try (FeedClient client = clientFactory.apply(this)) {
      client.subscribe(lastStep + 1, FeedFilter.ALL, FeedClient.ANY_INCARNATION);
      long progressNanos = System.nanoTime();
      while (client.getCompleteStep() < endStep) {
        long previousStep = client.getCompleteStep();
        client.poll(POLL_NANOS);
        if (client.getCompleteStep() > previousStep) {
          progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT_NANOS) {
          violations.addViolation(
              "no replica serves final step "
                  + (previousStep + 1)
                  + ": "
                  + client.getLastFailure());
          break;
        }
      }
    }
    if (endStep > 0) {
      finalDepth = queries.getDepth(1, endStep).restingOrderCount();
      compareStatements(endStep, queries.getStatements(endStep, keys), violations);
    }
    if (firstMissingStep != 0) {
      violations.addViolation("the feed has a gap or a repeat at step " + firstMissingStep);
    }
  }

  /** Blocks are hash-chained, so equal statements about the last step prove identical logs. */
  private static void compareStatements(
      long step, Map<Integer, StepStatement> statementsByReplica, Violations violations) {
    if (statementsByReplica.size() < Limits.QUORUM_SIZE) {
      violations.addViolation(
          "step "
              + step
              + " is final, but only replicas "
              + statementsByReplica.keySet()
              + " sign it");
    }
    if (Set.copyOf(statementsByReplica.values()).size() > 1) {
      violations.addViolation(
          "the logs differ at or before final step " + step + ": " + statementsByReplica);
    }
  }

  @Override
  public void onStep(FeedStep step) {
    if (step.getStep() > endStep) {
      return;
    }
    if (step.getStep() != lastStep + 1 && firstMissingStep == 0) {
      firstMissingStep = lastStep + 1;
    }
    lastStep = step.getStep();
    digests.addStep(
        step.getEpoch(),
        lastStep,
        step.getWord(FeedRecord.HEADER_WORD),
        step.getClientOrderId(),
        step.getTargetOrderId(),
        step.getWord(FeedRecord.PRICE_QUANTITY_WORD),
        step.getResultCode(),
        step.getResultDetail());
  }

  @Override
  public void onEvent(FeedEvent event) {
    if (event.getStep() <= endStep) {
      digests.addEvents(event.getEpoch(), event.copyTo(eventBatch));
    }
  }

  @Override
  public Optional<Checkpoint> findCheckpoint(long step) {
    // The feed tells the depth at the end only, and no block sizes.
    return step < endStep ? Optional.empty() : Optional.of(new Checkpoint(endStep, 0, finalDepth));
  }

  @Override
  public void close() {}
}
