package dev.novara.simulator;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.session.ControlClient;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.simulator.FinalLog.Input;
import dev.novara.simulator.Violation.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An operator who runs one control command after another on the production client. */
final class OperatorService extends Service {
  private static final double COMMAND_PROBABILITY = 0.3;
  private static final Set<ControlKind> SEQUENCER_KINDS =
      Set.of(
          ControlKind.SET_CANCEL_ON_DISCONNECT,
          ControlKind.MOVE_PRICE_BAND,
          ControlKind.NO_OP,
          ControlKind.SET_TICK_SIZE);
  private static final List<ControlKind> DRAWN_KINDS =
      List.of(
          ControlKind.HALT,
          ControlKind.ADD_FIRM,
          ControlKind.SUSPEND_FIRM,
          ControlKind.CANCEL_ALL,
          ControlKind.RESET_IDS,
          ControlKind.SET_FIRM_LIMIT,
          ControlKind.SET_VENUE_LIMIT);

  /** A command. Its result stays null if the operator's process was killed. */
  private static final class Command {
    final ControlStep control;
    ControlClient.@Nullable Result result;

    Command(ControlStep control) {
      this.control = control;
    }
  }

  private final Host host;
  private final ConsensusSettings settings;
  private final ArrayDeque<ControlStep> scriptedControls = new ArrayDeque<>();
  private final List<Command> commands = new ArrayList<>();
  private @Nullable Command openCommand;
  private boolean isDrawing;

  OperatorService(
      Environment environment, SimulatedNetwork network, Host host, ConsensusSettings settings) {
    super(environment, network, "operator");
    this.host = host;
    this.settings = settings;
  }

  @Override
  Host getHost() {
    return host;
  }

  @Override
  String describeState() {
    return openCommand == null ? "idle" : "waiting for " + openCommand.control;
  }

  void setDrawing(boolean shouldDraw) {
    isDrawing = shouldDraw;
  }

  void addScriptedControl(ControlStep control) {
    scriptedControls.add(control);
  }

  boolean isIdle() {
    return openCommand == null && scriptedControls.isEmpty();
  }

  @Override
  void runMain(SimulatedProcess process) {
    openCommand = null;
    Network network = createNetwork(process, Principal.OPERATOR);
    var client = new ControlClient(settings, network, process);
    process.startDutyCycle(() -> runDutyCycle(client, network), SimulatedProcess.SLEEPING_NANOS);
  }

  /**
   * Checks that the cluster file's limits precede every request, that each command is at the step
   * that it reported, and that any other control step is an earlier copy from another epoch.
   */
  void checkLog(FinalLog log, Coverage coverage) {
    for (Command command : commands) {
      ControlClient.Result result = command.result;
      if (result != null) {
        FinalLog.Step step = result.step() <= log.getLastStep() ? log.getStep(result.step()) : null;
        if (step == null
            || !command.control.equals(decodeControl(step.input()))
            || result.resultCode()
                != (step.result().code() == ResultCode.PENDING
                    ? ResultCode.ACCEPTED
                    : step.result().code())) {
          throw new Violation(
              Kind.FINAL_CHANGED,
              command.control + " ended with " + result + ", but the log has " + step);
        }
        coverage.increment(Coverage.Event.FINAL_CONTROLS);
      }
    }
    Set<ControlStep> missingLimits = new HashSet<>();
    environment
        .profile()
        .limits()
        .forEach((limit, value) -> missingLimits.add(ControlStep.createVenueLimit(limit, value)));
    Set<List<Integer>> copies = new HashSet<>();
    for (long number = 1; number <= log.getLastStep(); number++) {
      FinalLog.Step step = log.getStep(number);
      ControlStep control = decodeControl(step.input());
      if (number == 1) {
        if (!ControlStep.createVersionStart(ProtocolVersions.SUPPORTED.max()).equals(control)) {
          throw new Violation(Kind.DIVERGENCE, step + " does not start the protocol version");
        }
      } else if (!missingLimits.isEmpty()) {
        if (!missingLimits.remove(control)) {
          throw new Violation(Kind.DIVERGENCE, step + " precedes " + missingLimits);
        }
      } else if (number > log.getInheritedStep()
          && StepBatch.unpackType(step.input().header()) == OrderType.CONTROL
          && (control == null || !SEQUENCER_KINDS.contains(control.kind()))
          && !copies.add(List.of(findCommand(control, number), step.result().epoch()))) {
        throw new Violation(Kind.DIVERGENCE, step + " repeats a command in one epoch");
      }
    }
  }

  /** Returns the index of the command that may have caused {@code control} at {@code step}. */
  private int findCommand(@Nullable ControlStep control, long step) {
    for (int index = 0; index < commands.size(); index++) {
      Command command = commands.get(index);
      if (command.control.equals(control)
          && (command.result == null || step <= command.result.step())) {
        return index;
      }
    }
    throw new Violation(Kind.DIVERGENCE, "no open command caused " + control + " at step " + step);
  }

  private int runDutyCycle(ControlClient client, Network network) {
    int workCount = network.poll(client, 0);
    if (openCommand != null && client.getResult() != null) {
      openCommand.result = client.getResult();
      environment.trace(openCommand.control + " ends with " + openCommand.result);
      openCommand = null;
    }
    if (isIdle() && isDrawing && environment.drawChance(COMMAND_PROBABILITY)) {
      drawControls();
    }
    if (openCommand == null && !scriptedControls.isEmpty()) {
      openCommand = new Command(scriptedControls.removeFirst());
      commands.add(openCommand);
      client.submit(commands.size(), openCommand.control);
    }
    client.doWork();
    return workCount;
  }

  /** The book ignores the value of most kinds, where a serial number makes each command unique. */
  private void drawControls() {
    var random = environment.random();
    ControlKind kind = DRAWN_KINDS.get(random.nextInt(DRAWN_KINDS.size()));
    int firmCount = environment.profile().venue().firmCount();
    int firm = random.nextInt(8) == 0 ? Limits.MAX_FIRMS - 1 : random.nextInt(firmCount + 1);
    firm = kind == ControlKind.ADD_FIRM ? Math.max(firm, firmCount) : kind.hasFirm() ? firm : 0;
    long serialNumber = commands.size();
    ControlStep control =
        kind == ControlKind.SET_FIRM_LIMIT || kind == ControlKind.SET_VENUE_LIMIT
            ? drawLimit(kind, firm)
            : new ControlStep(kind, firm, 0, serialNumber);
    if (commands.stream().noneMatch(command -> command.control.equals(control))) {
      scriptedControls.add(control);
    }
    if (kind == ControlKind.HALT || kind == ControlKind.SUSPEND_FIRM) {
      ControlKind end = kind == ControlKind.HALT ? ControlKind.RESUME : ControlKind.RESUME_FIRM;
      scriptedControls.add(new ControlStep(end, firm, 0, serialNumber));
    }
  }

  private ControlStep drawLimit(ControlKind kind, int firm) {
    var random = environment.random();
    List<VenueLimit> limits = List.of(VenueLimit.values());
    VenueLimit limit = limits.get(random.nextInt(limits.size()));
    int value =
        switch (limit) {
          case MAX_QUANTITY -> random.nextInt(50, 200);
          case MAX_NOTIONAL -> random.nextInt(250, 20_000);
          case MAX_RESTING_ORDERS -> random.nextInt(5, 100);
          case MAX_REQUEST_RATE -> random.nextInt(100, 10_000);
          case MIN_PRICE -> random.nextInt(95, 99);
          case MAX_PRICE -> random.nextInt(102, 106);
          case PRICE_BAND_BPS -> random.nextInt(1, 500);
          case BOOK_RESERVE_PERCENT -> random.nextInt(1, 100);
        };
    return kind == ControlKind.SET_VENUE_LIMIT
        ? ControlStep.createVenueLimit(limit, value)
        : ControlStep.createFirmLimit(firm, limit, value);
  }

  private static @Nullable ControlStep decodeControl(Input input) {
    return ControlStep.decode(input.header(), input.targetOrderId(), input.priceQuantity());
  }
}
