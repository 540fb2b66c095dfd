package dev.novara.simulator;

import dev.novara.platform.process.Counters;
import dev.novara.sequencer.round.Guard;

/** A production guard. */
final class GuardService extends Service {
  private final LaneHost laneHost;
  private final int slot;

  GuardService(
      Environment environment, SimulatedNetwork network, int index, LaneHost laneHost, int slot) {
    super(environment, network, "guard" + index);
    this.laneHost = laneHost;
    this.slot = slot;
  }

  @Override
  Host getHost() {
    return laneHost.getHost();
  }

  @Override
  String describeState() {
    return "running";
  }

  @Override
  void runMain(SimulatedProcess process) {
    Counters counters = Counters.createInMemory();
    process.addExitAction(
        () ->
            environment
                .coverage()
                .add(Coverage.Event.GUARD_COMMITS, counters.getCounter(Guard.COMMITS).get()));
    process.startAgent(
        new Guard(laneHost.mapControl(process), slot, process, counters, null),
        SimulatedProcess.POLLING_NANOS);
  }
}
