package dev.novara.cli.access;

import dev.novara.cli.control.ControlOptions;
import dev.novara.cli.control.LimitOptions;
import dev.novara.consensus.session.ControlClient;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.ProcessLock;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "firm",
    description = "Controls one firm. It works while a program holds the firm's lane.")
public final class FirmCommand {
  /** The options of each subcommand. */
  static final class FirmOptions {
    @Mixin private ControlOptions control = new ControlOptions();

    @Option(names = "--firm", required = true, paramLabel = "N", description = "The firm.")
    private int firm;

    int getFirm() {
      Ranges.checkRange("--firm", firm, 0, Limits.MAX_FIRMS - 1);
      return firm;
    }

    /** Prints {@code outcome} as the predicate of a sentence about the firm. */
    void submitControl(ControlKind kind, String outcome) {
      printOutcome(outcome, control.submitControl(ControlStep.create(kind, getFirm())));
    }

    void printOutcome(String outcome, long step) {
      System.out.printf("Firm %d %s from step %d.%n", firm, outcome, step);
    }
  }

  @Command(
      name = "add",
      description = "Creates a firm and its key. Its lane is its number modulo `lanes`.")
  void addFirm(
      @Mixin FirmOptions options,
      // Scripts for release 0.5.0 pass it. The log now has the grants of all hosts.
      @Option(names = "--checked-hosts", hidden = true) @Nullable String unusedHosts) {
    ClusterConfig config = options.control.readConfig();
    int firm = options.getFirm();
    int lane = config.venue().getLane(firm);
    Principal holder = Principal.ofFirm(firm);
    try (var _ = LaneCommand.lockLane(config, lane, ProcessLock::waitForSharedLock)) {
      long nameHash = LaneCommand.checkNewFirm(config, firm, options.control.getTimeout());
      var issuer = new KeyIssuer(options.control, holder);
      issuer.skipLostKeys();
      ControlClient.Result result =
          options.control.sendControl(new ControlStep(ControlKind.ADD_FIRM, firm, 0, nameHash));
      if (result.resultCode() != ResultCode.ACCEPTED) {
        var loggedGrant = new LoggedGrant(options.control, config, lane);
        throw new NovaraException(
            "firm %d would be on lane %d, which is granted on %s to a user that could act as it; choose another number, or list it in 'novara lane grant --firms' there and add it there"
                .formatted(firm, lane, loggedGrant.formatHosts(loggedGrant.queryOwner())));
      }
      options.printOutcome("exists on lane " + lane, result.step());
      issuer.publishCurrentKey();
    }
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    System.out.println("Its key is " + keys.getKeyPath(holder) + ".");
  }

  @Command(name = "suspend", description = "Cancels the firm's orders, and rejects new ones.")
  void suspendFirm(@Mixin FirmOptions options) {
    options.submitControl(ControlKind.SUSPEND_FIRM, "is suspended and has no orders");
  }

  @Command(name = "resume", description = "Ends a suspension.")
  void resumeFirm(@Mixin FirmOptions options) {
    options.submitControl(ControlKind.RESUME_FIRM, "is not suspended");
  }

  @Command(name = "cancel-all", description = "Cancels the firm's orders.")
  void cancelOrders(@Mixin FirmOptions options) {
    options.submitControl(ControlKind.CANCEL_ALL, "has no orders");
  }

  @Command(
      name = "reset-ids",
      description = "Cancels the firm's orders, and lets its client order ids start at 1 again.")
  void resetIds(@Mixin FirmOptions options) {
    options.submitControl(ControlKind.RESET_IDS, "has no orders and may use any id");
  }

  @Command(
      name = "set-limits",
      description = {
        "Sets the firm's own limits. Resting orders stay.",
        "A value is an integer, `none`, or `default` for the venue's value."
      })
  void setLimits(@Mixin FirmOptions options, @Mixin LimitOptions limits) {
    int firm = options.getFirm();
    Map<VenueLimit, Long> values = limits.getValues();
    long step =
        options.control.submitControls(
            values.entrySet().stream()
                .map(entry -> ControlStep.createFirmLimit(firm, entry.getKey(), entry.getValue()))
                .toList());
    options.printOutcome("has " + LimitOptions.formatValues(values), step);
  }
}
