package dev.novara.cli.trading;

import dev.novara.client.ConnectionState;
import dev.novara.client.EventKind;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderClient;
import dev.novara.client.OrderEvent;
import dev.novara.client.OrderRequest;
import dev.novara.client.RejectReason;
import dev.novara.client.Response;
import dev.novara.cluster.command.EnumNames;
import dev.novara.protocol.NovaraException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Sends one request, again after each BUSY, and prints what becomes of it. */
final class OrderWatcher implements LaneListener {
  private final PrintStream output;
  private final Duration timeout;
  private int epoch;
  private long step;
  private boolean hasEnded;
  private boolean isSuccessful;

  OrderWatcher(PrintStream output, Duration timeout) {
    this.output = output;
    this.timeout = timeout;
  }

  void waitUntilConnected(OrderClient client, String timeoutCause) {
    pollUntil(client, () -> client.getConnectionState() == ConnectionState.CONNECTED, timeoutCause);
  }

  /** Returns true if the request was accepted or filled, and became final. */
  boolean sendRequest(OrderClient client, OrderRequest request) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (step == 0) {
      checkDeadline(
          deadlineNanos,
          "the request was not applied: this host has no active sequencer, or it is overloaded");
      client.poll();
      client.offer(request);
      pollUntil(
          client,
          () -> client.getUnansweredCount() == 0,
          "the request has no response, and may or may not have been applied");
    }
    pollUntil(client, () -> hasEnded, "the result is neither final nor revoked yet");
    return isSuccessful;
  }

  @Override
  public void onResponse(Response response) {
    if (response.isBusy()) {
      return;
    }
    epoch = response.getEpoch();
    step = response.getStep();
    output.printf("%s id=%d", response.getStatus(), response.getClientOrderId());
    RejectReason reason = response.getRejectReason();
    if (reason == RejectReason.NONE) {
      output.printf(
          " traded=%d resting=%d removed=%d",
          response.getTradedQuantity(),
          response.getRestingQuantity(),
          response.getRemovedQuantity());
    } else {
      output.print(" reason=" + EnumNames.toLowerCase(reason));
    }
    if (reason == RejectReason.DUPLICATE_ID) {
      output.print(" last_id=" + response.getLastAppliedId());
    }
    output.printf(" epoch=%d step=%d%n", epoch, step);
  }

  @Override
  public void onEvent(OrderEvent event) {
    if (event.getEpoch() != epoch || event.getStep() != step) {
      return;
    }
    output.printf("%s firm=%d id=%d ", event.getKind(), event.getFirm(), event.getClientOrderId());
    if (event.getKind() == EventKind.COMPLETE) {
      output.printf("traded=%d resting=%d%n", event.getQuantity(), event.getRestingQuantity());
    } else {
      output.printf(
          "side=%s price=%d quantity=%d%n",
          EnumNames.toLowerCase(event.getSide()), event.getPrice(), event.getQuantity());
    }
  }

  /** Only the events of this request are printed. */
  @Override
  public void onEventGap(long firstStep, long lastStep) {}

  @Override
  public void onFinalityDelayed(Response response) {
    output.println("FINALITY_DELAYED");
  }

  @Override
  public void onFinal(Response response) {
    output.println("FINAL");
    hasEnded = true;
    isSuccessful = response.getRejectReason() == RejectReason.NONE;
  }

  @Override
  public void onRevoked(Response response) {
    output.println("REVOKED");
    hasEnded = true;
  }

  private void pollUntil(OrderClient client, BooleanSupplier condition, String timeoutCause) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      checkDeadline(deadlineNanos, timeoutCause);
      if (client.poll() == 0) {
        Thread.onSpinWait();
      }
    }
  }

  private void checkDeadline(long deadlineNanos, String timeoutCause) {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new NovaraException("after " + timeout.toMillis() + " ms, " + timeoutCause);
    }
  }
}
