package dev.novara.simulator;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.net.Principal;
import dev.novara.simulator.FinalLog.Input;
import dev.novara.simulator.FinalLog.Result;
import dev.novara.simulator.FinalLog.Step;
import dev.novara.simulator.Violation.Kind;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** An operator's subscription to all final steps, which continues across its own restarts. */
final class FeedObserver extends Service implements FeedListener {
  private final Host host;
  private final List<InetSocketAddress> feedAddresses;
  private final List<Step> steps = new ArrayList<>();

  FeedObserver(
      Environment environment,
      SimulatedNetwork network,
      Host host,
      List<InetSocketAddress> feedAddresses) {
    super(environment, network, "subscriber");
    this.host = host;
    this.feedAddresses = feedAddresses;
  }

  @Override
  Host getHost() {
    return host;
  }

  @Override
  String describeState() {
    return "at step " + getLastStep();
  }

  @Override
  void runMain(SimulatedProcess process) {
    int firstReplicaIndex = environment.random().nextInt(feedAddresses.size());
    var client =
        new FeedClient(
            createNetwork(process, Principal.OPERATOR),
            process,
            feedAddresses,
            firstReplicaIndex,
            Profile.FEED_TIMEOUT_NANOS,
            this);
    client.subscribe(getLastStep() + 1, FeedFilter.ALL, FeedClient.ANY_INCARNATION);
    process.startDutyCycle(() -> client.poll(0), SimulatedProcess.SLEEPING_NANOS);
  }

  @Override
  public void onStep(FeedStep step) {
    if (step.getStep() != getLastStep() + 1) {
      throw new Violation(
          Kind.DIVERGENCE,
          "the feed delivered step " + step.getStep() + " after step " + getLastStep());
    }
    var input =
        new Input(
            StepBatch.packHeader(step.getFirm(), step.getType(), step.getFlags()),
            step.getClientOrderId(),
            step.getTargetOrderId(),
            StepBatch.packPriceQuantity(step.getPrice(), step.getQuantity()));
    steps.add(
        new Step(
            input,
            new Result(
                step.getEpoch(), step.getStep(), step.getResultCode(), step.getResultDetail())));
  }

  void skipInheritedSteps(FinalLog log) {
    for (long step = 1; step <= log.getInheritedStep(); step++) {
      steps.add(log.getStep(step));
    }
  }

  long getLastStep() {
    return steps.size();
  }

  void checkSteps(FinalLog log) {
    for (int step = 1; step <= Math.min(getLastStep(), log.getLastStep()); step++) {
      if (!steps.get(step - 1).equals(log.getStep(step))) {
        throw new Violation(
            Kind.DIVERGENCE,
            "the feed delivered "
                + steps.get(step - 1)
                + ", but the replay has "
                + log.getStep(step));
      }
    }
  }
}
