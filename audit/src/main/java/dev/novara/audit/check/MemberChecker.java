package dev.novara.audit.check;

import dev.novara.protocol.OrderType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Checks that each member change has reached every server, and that the changed one serves. */
public final class MemberChecker implements Consumer<LogStep> {
  /** The kinds of servers that are members. */
  public enum Role {
    REPLICA,
    SEQUENCER,
    GATEWAY
  }

  /**
   * A completed change of a server.
   *
   * @param listVersion is that of the operator's member list
   * @param storedVersions has, by server name, the version in that server's key directory
   * @param firstStep starts the steps in which the venue could not serve without this server
   */
  public record Change(
      String command,
      Role role,
      int index,
      long listVersion,
      Map<String, Long> storedVersions,
      long firstStep,
      long lastStep) {}

  private final List<Change> changes;
  private final int sequencerCount;
  private final IntPredicate isGatewayFirm;
  private final Findings findings;
  private final Set<Change> servedChanges = new HashSet<>();

  MemberChecker(
      List<Change> changes, int sequencerCount, IntPredicate isGatewayFirm, Findings findings) {
    this.changes = changes;
    this.sequencerCount = sequencerCount;
    this.isGatewayFirm = isGatewayFirm;
    this.findings = findings;
  }

  @Override
  public void accept(LogStep step) {
    for (Change change : changes) {
      if (step.step() >= change.firstStep
          && step.step() <= change.lastStep
          && isServedBy(step, change)) {
        servedChanges.add(change);
      }
    }
  }

  /** Call it after the last step. */
  void finish() {
    for (Change change : changes) {
      findings.addCount("member changes", 1);
      if (!servedChanges.contains(change)) {
        addViolation(
            change,
            "that server served no request in steps %d to %d"
                .formatted(change.firstStep, change.lastStep));
      }
      if (change.storedVersions.values().stream()
          .anyMatch(version -> version != change.listVersion)) {
        addViolation(
            change,
            "the list has version %d, but the servers have stored %s"
                .formatted(change.listVersion, change.storedVersions));
      }
    }
  }

  /** A sequencer logs controls and cancels on disconnect without any client. */
  private boolean isServedBy(LogStep step, Change change) {
    int type = step.request().type();
    return type >= OrderType.LIMIT
        && type <= OrderType.MASS_CANCEL
        && switch (change.role) {
          case REPLICA -> true;
          case SEQUENCER -> Math.floorMod(step.epoch() - 1, sequencerCount) == change.index;
          case GATEWAY -> isGatewayFirm.test(step.request().firm());
        };
  }

  private void addViolation(Change change, String message) {
    findings.addViolation(Promise.MEMBERS, "after " + change.command + ", " + message);
  }
}
