package dev.novara.simulator;

import static java.util.Objects.requireNonNull;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.simulator.FinalLog.Input;
import dev.novara.simulator.Violation.Kind;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Checks the rules of docs/cancel-on-disconnect.md for firm 0, whose clients all register it if the
 * profile has a timeout.
 */
final class DisconnectCheck {
  private static final int FIRM = 0;

  /** A sequencer acts on its last scan, and scans ten times in a finality bound. */
  private static final long MAX_SCAN_AGE_NANOS = Profile.FINALITY_BOUND_NANOS / 5;

  /** The polls of the firm's clients on one host. */
  private static final class PollHistory {
    /** The start of the last complete poll, in the host's elapsed time. */
    long pollNanos = Long.MIN_VALUE / 2;

    /** When the last gap of a timeout ended, in simulated time. */
    long silenceEndNanos;

    /** The highest final step when a sequencer of the host last found a silence, or -1. */
    long decisionStep = -1;

    /** The last epoch that has made or repeated that decision. */
    int decisionEpoch;
  }

  /** The final steps when a client was opened, and when it first was CONNECTED. */
  private record Confirmation(long openStep, long connectedStep) {}

  private final Cluster cluster;
  private final Environment environment;
  private final ClientService client;
  private final long timeoutNanos;
  private final Map<Host, PollHistory> pollsByHost = new HashMap<>();

  /** The steps after which the firm is registered. */
  private final BitSet registeredSteps = new BitSet();

  private final Deque<Confirmation> uncheckedConfirmations = new ArrayDeque<>();

  /** By epoch, the decisions that passed {@link #checkSilence} and have no final cancel yet. */
  private final Map<Integer, Integer> decisionCountsByEpoch = new HashMap<>();

  /** The final step when the client was opened, or -1 once it was CONNECTED. */
  private long openStep = -1;

  private long checkedStep;
  private boolean isRegistered;
  private int cancelCount;

  /** Call it before the cluster runs. */
  DisconnectCheck(Cluster cluster) {
    this.cluster = cluster;
    environment = cluster.environment;
    client = cluster.clients.getFirst();
    timeoutNanos = environment.profile().disconnectTimeoutNanos();
    cluster.laneHosts.forEach(laneHost -> pollsByHost.put(laneHost.getHost(), new PollHistory()));
    client.setOpenListener(() -> openStep = cluster.quorumCheck.getHighestFinalStep());
    client.setPollListener(this::recordPoll);
    for (SequencerService sequencer : cluster.sequencers) {
      sequencer.setDisconnectListener(cycleNanos -> checkSilence(sequencer, cycleNanos));
    }
  }

  /**
   * Moves the firm's client on a healthy cluster, and then stalls or kills it. A failover may
   * follow each.
   */
  void disconnectFirm() {
    if (timeoutNanos == 0) {
      return;
    }
    // No cancel of an earlier fault is open once a later request is final.
    FinalCheck.waitForNewFinalResults(cluster, cluster::moveClientsToActiveHost, "");
    checkLog();
    if (timeoutNanos > 2 * Profile.ELECTION_TIMEOUT_NANOS) {
      int previousCount = cancelCount;
      client.moveTo(cluster.laneHosts.get(environment.random().nextInt(cluster.laneHosts.size())));
      runWithFailover();
      if (cancelCount != previousCount) {
        throw new Violation(Kind.DISCONNECT, "the orders of a firm that polls were canceled");
      }
    }
    // A stalled program goes on sending.
    boolean isStalled = environment.drawChance(0.5);
    client.setPolling(false);
    if (!isStalled) {
      client.disable();
    }
    runWithFailover();
    cluster.waitUntil(
        "the orders of the disconnected firm are canceled",
        () -> {
          checkLog();
          return !isRegistered && cluster.finalLog.countOpenOrders(FIRM) == 0;
        });
    runWithFailover();
    if (isRegistered) {
      throw new Violation(Kind.DISCONNECT, "a firm that does not poll was registered");
    }
    client.setPolling(true);
    if (!isStalled) {
      client.enable();
    }
    FinalCheck.waitForNewFinalResults(cluster, cluster::moveClientsToActiveHost, "");
  }

  /** Requires a registration for each order, cancel and confirmation among the new final steps. */
  void checkLog() {
    FinalLog log = cluster.finalLog;
    while (checkedStep < log.getLastStep()) {
      FinalLog.Step step = log.getStep(++checkedStep);
      Input input = step.input();
      int type = StepBatch.unpackType(input.header());
      if (StepBatch.unpackFirm(input.header()) == FIRM && type == OrderType.CONTROL) {
        long loggedNanos = findTimeoutNanos(input);
        isRegistered = loggedNanos < 0 ? isRegistered : loggedNanos > 0;
      } else if (needsRegistration(input) && !isRegistered) {
        throw new Violation(Kind.DISCONNECT, "no registration is in force at " + step);
      } else if (type == OrderType.DISCONNECT_CANCEL) {
        if (checkedStep > log.getInheritedStep()
            && decisionCountsByEpoch.merge(step.result().epoch(), -1, Integer::sum) < 0) {
          throw new Violation(Kind.DISCONNECT, "no decision of its epoch precedes " + step);
        }
        cancelCount++;
        environment.coverage().increment(Coverage.Event.DISCONNECT_CANCELS);
      }
      registeredSteps.set((int) checkedStep, isRegistered);
    }
    while (!uncheckedConfirmations.isEmpty()
        && uncheckedConfirmations.getFirst().connectedStep() <= checkedStep) {
      checkConfirmation(uncheckedConfirmations.removeFirst());
    }
  }

  private void checkConfirmation(Confirmation confirmation) {
    int step = registeredSteps.nextSetBit((int) confirmation.openStep());
    if (step < 0 || step > confirmation.connectedStep()) {
      throw new Violation(
          Kind.DISCONNECT, "a client was CONNECTED without a final registration: " + confirmation);
    }
  }

  private boolean needsRegistration(Input input) {
    return switch (StepBatch.unpackType(input.header())) {
      case OrderType.DISCONNECT_CANCEL -> true;
      case OrderType.CANCEL, OrderType.REDUCE, OrderType.MASS_CANCEL, OrderType.MALFORMED -> false;
      default -> timeoutNanos > 0 && StepBatch.unpackFirm(input.header()) == FIRM;
    };
  }

  private void runWithFailover() {
    cluster.runFor(environment.drawNanos(timeoutNanos));
    if (environment.drawChance(0.3)) {
      cluster.findActiveSequencer().ifPresent(Service::kill);
    }
    cluster.runFor(timeoutNanos);
    checkLog();
  }

  private void recordPoll(long startNanos) {
    PollHistory polls = updateSilence(client.getHost());
    polls.pollNanos = startNanos;
    if (timeoutNanos > 0 && openStep >= 0 && client.isConnected()) {
      uncheckedConfirmations.add(
          new Confirmation(openStep, cluster.quorumCheck.getHighestFinalStep()));
      openStep = -1;
    }
  }

  /**
   * During faults, only the polls on a sequencer's own host are certain to reach it. Each later
   * epoch on that host may repeat a decision once, but not for a later registration.
   */
  private void checkSilence(SequencerService sequencer, long cycleNanos) {
    PollHistory polls = updateSilence(sequencer.getHost());
    if (polls.silenceEndNanos >= cycleNanos - MAX_SCAN_AGE_NANOS) {
      polls.decisionStep = cluster.quorumCheck.getHighestFinalStep();
    } else if (sequencer.getEpoch() <= polls.decisionEpoch || !isDecisionOpen(polls.decisionStep)) {
      throw new Violation(
          Kind.DISCONNECT,
          "%s cancels the orders of a firm that polled on its host %d ns ago, within the timeout of %d ns"
              .formatted(
                  sequencer.getName(),
                  sequencer.getHost().getElapsedNanos() - polls.pollNanos,
                  timeoutNanos));
    }
    polls.decisionEpoch = sequencer.getEpoch();
    decisionCountsByEpoch.merge(sequencer.getEpoch(), 1, Integer::sum);
  }

  private boolean isDecisionOpen(long decisionStep) {
    FinalLog log = cluster.finalLog;
    return decisionStep >= 0
        && LongStream.rangeClosed(decisionStep + 1, log.getLastStep())
            .noneMatch(step -> findTimeoutNanos(log.getStep(step).input()) >= 0);
  }

  /** Returns the timeout that {@code input} sets for the firm, or -1. */
  private static long findTimeoutNanos(Input input) {
    ControlStep control =
        ControlStep.decode(input.header(), input.targetOrderId(), input.priceQuantity());
    return control != null
            && control.firm() == FIRM
            && control.kind() == ControlKind.SET_CANCEL_ON_DISCONNECT
        ? control.value()
        : -1;
  }

  private PollHistory updateSilence(Host host) {
    PollHistory polls = requireNonNull(pollsByHost.get(host));
    if (host.getElapsedNanos() - polls.pollNanos >= timeoutNanos) {
      polls.silenceEndNanos = environment.scheduler().getNowNanos();
    }
    return polls;
  }
}
