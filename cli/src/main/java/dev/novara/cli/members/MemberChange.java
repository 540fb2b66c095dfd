package dev.novara.cli.members;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ControlSender;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.net.MemberEditor;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.concurrent.SystemEpochMicroClock;

/** The steps that every change of one member takes. Each can be repeated. */
final class MemberChange implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterConfig config;
  private final Principal target;
  private final Duration timeout;
  private final MemberEditor editor;
  private final ListPublisher publisher;
  private boolean hasPinnedLead;

  MemberChange(ClusterConfig config, Principal target, Duration timeout) {
    this.config = config;
    this.target = target;
    this.timeout = timeout;
    editor = MemberEditor.open(config.keyDirectory(), new SystemEpochMicroClock());
    publisher = new ListPublisher(config, editor, target, timeout);
  }

  MemberEditor getEditor() {
    return editor;
  }

  /** Brings all running servers to one list. That shows that they can also adopt the next. */
  void synchronizeServers() {
    publisher.collectChanges();
    ListPublisher.Result result = publisher.publishList();
    if (!result.outdatedServers().isEmpty()) {
      throw new NovaraException(
          "nothing has changed, because %s cannot adopt a member list: %s"
              .formatted(result.formatOutdatedServers(), ListPublisher.ADOPTION_ADVICE));
    }
  }

  /** Refuses if the venue cannot trade without the target, and moves the lead away from it. */
  void prepareAbsence() {
    switch (target.role()) {
      case REPLICA -> {
        // A paused replica delays the query by its whole timeout, so a short one comes first.
        if (findQuorumDeficit(STATUS_TIMEOUT).isPresent()) {
          findQuorumDeficit(timeout)
              .ifPresent(
                  message -> {
                    throw new NovaraException(message);
                  });
        }
      }
      case SEQUENCER -> moveLead();
      default -> {}
    }
  }

  /** Returns once the old key can complete no quorum. */
  void publishChange() {
    ListPublisher.Result result = publisher.publishList();
    if (!result.outdatedServers().isEmpty()) {
      System.err.printf(
          "%s did not adopt the member list in time. Check its log.%n",
          result.formatOutdatedServers());
    }
    if (hasPinnedLead) {
      try (var sender = openSender()) {
        sender.sendUnpin();
      }
    }
  }

  void notifyFormerServer(InetSocketAddress address) {
    publisher.notifyFormerServer(address);
  }

  List<SequencerReport> readReports() {
    try (var sender = openSender()) {
      return sender.readReports();
    }
  }

  @Override
  public void close() {
    editor.close();
  }

  /**
   * After a power loss no replica is synced, and the cluster may be waiting for this very
   * replacement.
   */
  private Optional<String> findQuorumDeficit(Duration queryTimeout) {
    try (FeedQueries queries =
        FeedAccess.load(config, Principal.OPERATOR, queryTimeout).openQueries()) {
      List<FeedQueries.StatusResult> results = queries.getStatuses();
      List<ReplicaStatus> others =
          results.stream()
              .filter(result -> result.replicaIndex() != target.index())
              .flatMap(result -> Stream.ofNullable(result.status()))
              .toList();
      long syncedCount =
          others.stream().filter(status -> status.state() == ReplicaState.SYNCED).count();
      boolean isOnlyOneDown =
          results.get(target.index()).status() == null && others.size() == Limits.REPLICA_COUNT - 1;
      return syncedCount >= Limits.QUORUM_SIZE || isOnlyOneDown
          ? Optional.empty()
          : Optional.of(
              "nothing has changed, because only %d replicas besides %s are synced, but a quorum needs %d"
                  .formatted(syncedCount, target.getName(), Limits.QUORUM_SIZE));
    }
  }

  private void moveLead() {
    try (var sender = openSender()) {
      List<SequencerReport> reports = sender.readReports();
      if (reports.stream()
          .noneMatch(
              report -> report.getSequencerIndex() == target.index() && report.holdsEpoch())) {
        return;
      }
      SequencerReport standby =
          reports.stream()
              .filter(
                  report ->
                      report.getSequencerIndex() != target.index()
                          && (report.canTakeOver() || report.isStartedStandby()))
              .max(
                  Comparator.comparing(SequencerReport::canTakeOver)
                      .thenComparing(SequencerReport::compareDemand))
              .orElseThrow(
                  () ->
                      new NovaraException(
                          "nothing has changed, because %s leads, and no standby is ready"
                              .formatted(target.getName())));
      sender.sendPin(standby.getSequencerIndex());
      hasPinnedLead = true;
    }
  }

  private ControlSender openSender() {
    return new ControlSender(config, (int) timeout.toSeconds());
  }
}
