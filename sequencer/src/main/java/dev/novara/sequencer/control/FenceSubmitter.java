package dev.novara.sequencer.control;

import dev.novara.book.VenueControls;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.sequencer.ingress.Fence;
import dev.novara.sequencer.ingress.IngressExchange;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Tells the ingress threads the epoch and the final step, and logs the steps that their binds and
 * gateway records need.
 */
final class FenceSubmitter {
  private static final ControlStep NO_OP = ControlStep.create(ControlKind.NO_OP, 0);

  private final IngressExchange exchange;
  private final VenueControls controls;
  private final BooleanSupplier hasQuorum;
  private final ControlSubmitter submitter;
  private final DisconnectMonitor disconnectMonitor;
  private long servedStepRequestCount;

  FenceSubmitter(
      IngressExchange exchange,
      VenueControls controls,
      BooleanSupplier hasQuorum,
      ControlSubmitter submitter,
      DisconnectMonitor disconnectMonitor) {
    this.exchange = exchange;
    this.controls = controls;
    this.hasQuorum = hasQuorum;
    this.submitter = submitter;
    this.disconnectMonitor = disconnectMonitor;
  }

  /** Returns the count of requests that it took. {@code epoch} is 0 if it may request no step. */
  int poll(int epoch, long finalStep) {
    // An isolated leader ends its sessions, so that their clients try another gateway.
    exchange.publishEpoch(hasQuorum.getAsBoolean() ? epoch : 0, finalStep);
    return submitFence(epoch) + submitNoOp(epoch);
  }

  void setRebuilding(boolean isRebuilding) {
    exchange.setRebuilding(isRebuilding);
  }

  private int submitNoOp(int epoch) {
    long requestCount = exchange.getRecords().getStepRequestCount();
    if (requestCount == servedStepRequestCount
        || epoch == 0
        || !submitter.trySubmit(NO_OP, (_, _) -> {})) {
      return 0;
    }
    servedStepRequestCount = requestCount;
    return 1;
  }

  private int submitFence(int epoch) {
    Queue<Fence> fences = exchange.getFences();
    Fence fence = fences.peek();
    if (fence == null || (fence.getEpoch() == epoch && !trySubmit(fence))) {
      return 0;
    }
    fences.remove();
    return 1;
  }

  private boolean trySubmit(Fence fence) {
    if (!submitter.isIdle()) {
      return false;
    }
    long sizeCode = fence.getTickSizeCode();
    if (sizeCode != 0
        && sizeCode != controls.getTickSizeCode()
        && controls.getProtocolVersion() > ProtocolVersions.FIRST) {
      // The fence follows, and so do all orders of its session.
      submitter.trySubmit(new ControlStep(ControlKind.SET_TICK_SIZE, 0, 0, sizeCode), (_, _) -> {});
      return false;
    }
    return disconnectMonitor.trySubmitFence(fence);
  }
}
