package dev.novara.replica.feed;

import static dev.novara.protocol.net.Principal.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.certificate.Certificate;
import dev.novara.protocol.certificate.StepStatement;
import dev.novara.protocol.certificate.VoteSigner;
import dev.novara.protocol.feed.Depth;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.net.MemberState;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.feed.GeneratedLog.StepRow;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FeedQueriesTest extends FeedFixture {
  @BeforeEach
  void fillLog() {
    log.addRandomBlocks(50);
    log.startEpoch();
    log.addRandomBlocks(10);
    finalizeLog();
  }

  @Test
  void depthReflectsEveryStepThatWasFinalWhenItWasAsked() {
    Depth depth = openQueries(Principal.ofLane(0)).getDepth(3, 0);
    assertThat(depth.step()).isEqualTo(log.getLastStep());
    assertThat(depth.restingOrderCount()).isEqualTo(log.book.getRestingOrderCount());
    assertThat(depth.bids())
        .isNotEmpty()
        .usingRecursiveComparison()
        .isEqualTo(log.book.getDepth(OrderFlags.BUY, 3));
    assertThat(depth.asks())
        .isNotEmpty()
        .usingRecursiveComparison()
        .isEqualTo(log.book.getDepth(OrderFlags.SELL, 3));
  }

  @Test
  void queriesAvoidStalePausedAndUnsyncedReplicas() {
    applyLog();
    replicas.get(1).isPaused = true;
    replicas.get(2).state = ReplicaState.EMPTY;
    log.addRandomBlocks(5);
    replicas.stream().skip(2).forEach(replica -> replica.finalizeBlocks(log));
    FeedQueries queries = openQueries(OPERATOR);
    assertThat(queries.getDepth(1, 0).step()).isEqualTo(log.getLastStep());
    assertThatThrownBy(() -> queries.getDepth(1, log.getLastStep() + 1))
        .hasMessageContaining("not final");
    replicas.forEach(replica -> replica.state = ReplicaState.RESTARTED);
    assertThatThrownBy(() -> queries.getDepth(1, 0))
        .isInstanceOf(FeedException.class)
        .hasMessageContainingAll(
            "replica0, replica2, replica3, replica4: the replica has not caught up",
            "replica1: no response");
  }

  @Test
  void replacedReplicaCompletesNoQuorumBesideAnInformedOne() {
    applyLog();
    replicas.stream().skip(3).forEach(ScriptedReplica::stop);
    FeedQueries queries = openQueries(OPERATOR);
    assertThat(queries.getFinalStep()).isEqualTo(log.getLastStep());

    replicas.getFirst().memberState = new MemberState(9, List.of(0L, 0L, 9L, 0L, 0L), Map.of());

    assertThatThrownBy(queries::getFinalStep)
        .hasMessageContainingAll("no quorum confirms", "replica2: the operator has replaced");
    assertThat(queries.getStatuses().get(2).status()).isNull();
    assertThat(queries.getQuorum().getCountedStatuses()).containsOnlyKeys(0, 1);
  }

  @Test
  void replicaThatMissedARestoreAnswersNoQuery() {
    applyLog();
    long restoredStep = log.getLastStep();
    replicas.stream()
        .skip(1)
        .forEach(replica -> replica.promisedEpoch = Incarnations.getInitialPromise(1) + 1);
    log.addRandomBlocks(5);
    replicas.getFirst().finalizeBlocks(log);

    assertThat(openQueries(OPERATOR).getDepth(1, 0).step()).isEqualTo(restoredStep);
  }

  @Test
  void refusesTheStateOfAMinorityUnlessTheCallerNamesAStepThatItHas() {
    applyLog();
    replicas.stream().skip(2).forEach(ScriptedReplica::stop);
    FeedQueries queries = openQueries(OPERATOR);
    String summary = "no quorum confirms that step " + log.getLastStep();
    assertThatThrownBy(queries::getFinalStep).hasMessageContainingAll(summary, "replica4");
    assertThatThrownBy(() -> queries.getDepth(1, 0))
        .hasMessageContaining(summary)
        .matches(exception -> ((FeedException) exception).isOutage());
    assertThat(queries.getFinalStep(log.getLastStep())).isEqualTo(log.getLastStep());
  }

  @Test
  void withoutASequencerRefusesOnlyIfAQuorumMayHoldALaterStep() {
    long finalStep = log.getLastStep();
    replicas.forEach(replica -> replica.hasSequencer = false);
    log.addRandomBlocks(1);
    replicas.stream().limit(2).forEach(replica -> replica.flushBlocks(log));
    FeedQueries queries = openQueries(OPERATOR);
    assertThat(queries.getFinalStep()).isEqualTo(finalStep);
    replicas.get(2).flushBlocks(log);
    assertThatThrownBy(queries::getFinalStep).hasMessageContaining("steps that may be final");
  }

  @Test
  void waitsForTheOutcomeOfStepsThatAQuorumHasFlushedAlthoughItHasASequencer() {
    log.addRandomBlocks(1);
    replicas.forEach(replica -> replica.flushBlocks(log));
    assertThatThrownBy(openQueries(OPERATOR)::getFinalStep)
        .hasMessageContaining("steps that may be final");

    // On a busy venue, the replicas always hold later steps.
    long flushedStep = log.getLastStep();
    long startNanos = clock.nanoTime();
    Runnable waitAction =
        () -> {
          runCycles(1);
          if (clock.nanoTime() - startNanos > 3_000_000 && log.getLastStep() == flushedStep) {
            finalizeLog();
            log.addRandomBlocks(1);
            replicas.forEach(replica -> replica.flushBlocks(log));
          }
        };
    assertThat(openQueries(OPERATOR, waitAction).getFinalStep()).isEqualTo(flushedStep);
    assertThat(clock.nanoTime() - startNanos).isLessThan(9_000_000);
  }

  @Test
  void neitherWaitsForAStalledApplierNorAcceptsAStaleReplicaInstead() {
    applyLog();
    replicas.stream().skip(3).forEach(ScriptedReplica::stop);
    replicas.get(0).isApplierBlocked = true;
    replicas.get(1).hasSequencer = false;
    replicas.get(2).isApplierBlocked = true;
    log.addRandomBlocks(1);
    replicas.get(0).finalizeBlocks(log);
    replicas.get(2).finalizeBlocks(log);
    long startNanos = clock.nanoTime();
    Runnable waitAction =
        () -> {
          runCycles(1);
          replicas.get(2).isApplierBlocked = clock.nanoTime() - startNanos < 10_000_000;
        };
    assertThat(openQueries(OPERATOR, waitAction).getDepth(1, 0).step())
        .isEqualTo(log.getLastStep());
    assertThat(clock.nanoTime() - startNanos).isLessThan(50_000_000);
  }

  @Test
  void aReplicaKeyPermitsTheStatusButNoQueryOfTheBook() {
    FeedQueries queries = openQueries(Principal.ofReplica(4));
    assertThat(queries.getStatuses().getFirst().status()).isNotNull();
    assertThatThrownBy(() -> queries.getDepth(1, 0)).hasMessageContaining("does not permit");
  }

  @Test
  void openOrdersArePagedAndPrivate() {
    log.addRestingOrders(4, OpenOrders.MAX_ORDER_COUNT);
    applyLog();
    FeedQueries queries = openQueries(Principal.ofLane(1));
    OpenOrders first = queries.getOpenOrders(4, 0, 0);
    OpenOrders second = queries.getOpenOrders(4, first.orders().getLast().clientOrderId(), 0);
    List<OpenOrders.Order> expected =
        log.book.getOpenOrders(4).stream()
            .map(
                order ->
                    new OpenOrders.Order(
                        order.clientOrderId(), order.side(), order.price(), order.quantity()))
            .toList();
    assertThat(first)
        .isEqualTo(
            new OpenOrders(
                log.getLastStep(),
                log.book.getLastOrderId(4),
                true,
                expected.subList(0, OpenOrders.MAX_ORDER_COUNT)));
    assertThat(second.orders())
        .isEqualTo(expected.subList(OpenOrders.MAX_ORDER_COUNT, expected.size()));
    assertThat(second.hasMore()).isFalse();
    assertThatThrownBy(() -> queries.getOpenOrders(3, 0, 0))
        .hasMessageContaining("does not permit");
    assertThatThrownBy(() -> queries.getOpenOrders(7, 0, 0)).hasMessageContaining("out of range");
    assertThatThrownBy(() -> queries.pruneSegments(0, 1)).hasMessageContaining("does not permit");
  }

  @Test
  void statusIsAnsweredInEveryState() {
    applyLog();
    replicas.get(0).state = ReplicaState.EMPTY;
    replicas.get(4).stop();
    long finalStep = log.getLastStep();
    long finalBlockIndex = log.blocks.size();
    log.addRandomBlocks(2);
    replicas.get(0).flushBlocks(log);
    List<FeedQueries.StatusResult> results = openQueries(OPERATOR).getStatuses();
    long snapshotIndex = replicas.get(0).directory.getSnapshots().listSnapshots().getFirst();
    assertThat(results.get(0).status())
        .isEqualTo(
            new ReplicaStatus(
                ReplicaState.EMPTY,
                true,
                false,
                9,
                log.getLastStep(),
                finalStep,
                finalStep,
                1,
                finalBlockIndex,
                log.blockLastSteps.get((int) snapshotIndex - 1),
                snapshotIndex));
    assertThat(results.get(4).status()).isNull();
    assertThat(results.get(4).failure()).contains("replica4", "refused");
  }

  @Test
  void certificateBindsTheLanesOwnRequest() {
    replicas.get(0).stop();
    ScriptedReplica faulty = replicas.get(2);
    faulty.stop();
    faulty.signer = new VoteSigner(keys.getClusterId(), 2, new byte[32]);
    faulty.start();
    finalizeLog();
    StepRow row = findLastStep(4, OrderType.LIMIT);
    Certificate certificate = openQueries(Principal.ofLane(1)).getCertificate(row.step(), keys);
    Certificate.decode(certificate.encode()).verify(keys);
    long blockIndex = certificate.statement().blockIndex();
    BlockHeader block =
        new BlockHeader().wrap(new UnsafeBuffer(log.blocks.get((int) blockIndex - 1)), 0);
    assertThat(row.step()).isBetween(block.getFirstStep(), block.getLastStep());
    assertThat(certificate.statement())
        .isEqualTo(
            new StepStatement(
                keys.getClusterId(),
                row.epoch(),
                blockIndex,
                block.getHash(),
                row.step(),
                4,
                OrderType.LIMIT,
                row.flags(),
                row.orderId(),
                0,
                row.price(),
                row.quantity(),
                GeneratedLog.getTimeMicros(row.step()),
                false));
    assertThat(certificate.votes())
        .extracting(Certificate.Vote::replicaIndex)
        .containsExactly(1, 3, 4);
  }

  @Test
  void replicasSignOnlyFinalStepsOfTheRequestingLane() {
    FeedQueries queries = openQueries(Principal.ofLane(0));
    assertThatThrownBy(() -> queries.getCertificate(findLastStep(4, OrderType.LIMIT).step(), keys))
        .hasMessageContaining("does not permit");
    assertThatThrownBy(
            () -> queries.getCertificate(findLastStep(0, OrderType.MALFORMED).step(), keys))
        .hasMessageContaining("does not permit");
    log.addSweep(1);
    replicas.forEach(replica -> replica.flushBlocks(log));
    replicas.get(0).finalizeBlocks(log);
    replicas.get(1).finalizeBlocks(log);
    assertThatThrownBy(() -> queries.getCertificate(log.getLastStep(), keys))
        .hasMessageContainingAll(
            "no quorum", "replica2, replica3, replica4: the step is not final");
    assertThat(queries.getStatements(log.getLastStep(), keys)).containsOnlyKeys(0, 1);
    replicas.get(2).finalizeBlocks(log);
    assertThat(queries.getCertificate(log.getLastStep(), keys).votes()).hasSize(3);
  }

  private StepRow findLastStep(int firm, int type) {
    return log.rows.reversed().stream()
        .filter(StepRow.class::isInstance)
        .map(StepRow.class::cast)
        .filter(row -> row.firm() == firm && row.type() == type)
        .findFirst()
        .orElseThrow();
  }
}
