package dev.novara.sequencer.control;

import dev.novara.sequencer.ingress.Fence;
import dev.novara.sequencer.ingress.IngressExchange;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Tells the ingress threads the epoch and the final step, and logs the steps of their binds. */
final class FenceSubmitter {
  private final IngressExchange exchange;
  private final BooleanSupplier hasQuorum;
  private final ControlSubmitter submitter;
  private final DisconnectMonitor disconnectMonitor;

  FenceSubmitter(
      IngressExchange exchange,
      BooleanSupplier hasQuorum,
      ControlSubmitter submitter,
      DisconnectMonitor disconnectMonitor) {
    this.exchange = exchange;
    this.hasQuorum = hasQuorum;
    this.submitter = submitter;
    this.disconnectMonitor = disconnectMonitor;
  }

  /** Returns 1 if it took a request. {@code epoch} is 0 if it may request no step. */
  int poll(int epoch, long finalStep) {
    // An isolated leader ends its sessions, so that their clients try another gateway.
    exchange.publishEpoch(hasQuorum.getAsBoolean() ? epoch : 0, finalStep);
    Queue<Fence> fences = exchange.getFences();
    Fence fence = fences.peek();
    if (fence == null || (fence.getEpoch() == epoch && !(submitter.isIdle() && trySubmit(fence)))) {
      return 0;
    }
    fences.remove();
    return 1;
  }

  private boolean trySubmit(Fence fence) {
    return disconnectMonitor.tryRegisterSession(
        fence.getFirm(),
        fence.getEpoch(),
        fence.getTimeoutNanos(),
        (step, _) -> fence.setCommittedStep(step));
  }
}
