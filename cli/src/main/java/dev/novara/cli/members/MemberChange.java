package dev.novara.cli.members;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ControlSender;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.MemberEditor;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.AtomicFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.agrona.concurrent.SystemEpochMicroClock;

/** The steps that every change of one member takes. Each can be repeated. */
final class MemberChange implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ClusterConfig config;
  private final Principal target;
  private final Duration timeout;
  private final MemberEditor editor;
  private final ListPublisher publisher;

  /** Names the sequencer that a command has pinned, so that a repetition ends that pin too. */
  private final Path pinPath;

  MemberChange(ClusterConfig config, Principal target, Duration timeout) {
    this.config = config;
    this.target = target;
    this.timeout = timeout;
    pinPath = config.keyDirectory().resolve(".member-pin");
    editor = MemberEditor.open(config.keyDirectory(), new SystemEpochMicroClock());
    publisher = new ListPublisher(config, editor, target, timeout);
  }

  MemberEditor getEditor() {
    return editor;
  }

  /** Brings all running servers to a new list. That shows that they can also adopt the next. */
  void synchronizeServers() {
    publisher.collectChanges();
    ListPublisher.Result result = publisher.publishList();
    if (!result.outdatedServers().isEmpty()) {
      throw new NovaraException(
          "nothing has changed, because %s cannot adopt a member list: %s"
              .formatted(
                  ListPublisher.formatNames(result.outdatedServers()),
                  ListPublisher.ADOPTION_ADVICE));
    }
    if (!editor.ownsRound()) {
      throw new NovaraException(
          "nothing has changed, because another 'novara member' command is running; repeat yours");
    }
  }

  /** Refuses if the venue cannot trade without the target, and moves the lead away from it. */
  void prepareAbsence() {
    switch (target.role()) {
      case REPLICA -> waitForOtherReplicas();
      case SEQUENCER -> moveLead();
      default -> {}
    }
  }

  /** Returns once the old key can complete no quorum. */
  void publishChange() {
    ListPublisher.Result result = publisher.publishList();
    List<Principal> servers =
        Stream.concat(result.outdatedServers().stream(), result.retiredServers().stream()).toList();
    if (!servers.isEmpty()) {
      System.err.printf(
          "%s did not adopt the member list in time. Check its log.%n",
          ListPublisher.formatNames(servers));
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
    try (editor) {
      endPin();
    }
  }

  private void endPin() {
    if (!Files.exists(pinPath)) {
      return;
    }
    try (var sender = openSender()) {
      String pinnedIndex = Files.readString(pinPath);
      if (sender.readReports().stream()
          .filter(SequencerReport::isPinned)
          .anyMatch(report -> pinnedIndex.equals(Integer.toString(report.getSequencerIndex())))) {
        sender.sendUnpin();
      }
      Files.delete(pinPath);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot use " + pinPath, exception);
    }
  }

  private void waitForOtherReplicas() {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    var check = new AbsenceCheck(target.index(), this::submitNeutralStep);
    // A paused replica delays each query by its whole timeout.
    try (FeedQueries queries =
        FeedAccess.load(config, Principal.OPERATOR, STATUS_TIMEOUT).openQueries()) {
      for (int count = 1; ; count++) {
        Optional<String> deficit = check.findDeficit(queries.getQuorum());
        if (deficit.isEmpty()) {
          return;
        }
        if (count > 1 && System.nanoTime() - deadlineNanos > 0) {
          throw new NovaraException(deficit.get());
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  /** Returns a new final step that changes nothing, because firm 0 always exists. */
  private long submitNeutralStep() {
    try (var sender = openSender()) {
      return sender.sendControl(ControlStep.create(ControlKind.ADD_FIRM, 0)).step();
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
      AtomicFiles.replaceDurably(
          pinPath, file -> Files.writeString(file, Integer.toString(standby.getSequencerIndex())));
      sender.sendPin(standby.getSequencerIndex());
    } catch (IOException exception) {
      throw IoErrors.createException("cannot write " + pinPath, exception);
    }
  }

  private ControlSender openSender() {
    return new ControlSender(config, (int) timeout.toSeconds());
  }
}
