package dev.novara.bench.load;

import dev.novara.bench.workload.OrderFlow;
import dev.novara.client.BusyResponses;
import dev.novara.client.EventKind;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.Response;
import dev.novara.protocol.ResultCode;

/** Records every callback of a lane, and tells its order flow which orders are live. */
final class RecordingListener implements LaneListener {
  private final LaneRecorder recorder;
  private final OrderFlow flow;

  RecordingListener(LaneRecorder recorder, OrderFlow flow) {
    this.recorder = recorder;
    this.flow = flow;
  }

  /** With a feed, only steps before the run can be missing. The history check finds any other. */
  @Override
  public void onEventGap(long firstStep, long lastStep) {}

  @Override
  public void onBusyResponses(BusyResponses responses) {
    recorder.recordBusy(responses.getFirstSequence(), responses.getCount());
  }

  @Override
  public void onResponse(Response response) {
    long sequence = response.getSequence();
    int resultCode = response.getResultCode();
    long header = response.getHeader();
    long id = response.getClientOrderId();
    long targetId = response.getTargetOrderId();
    long fingerprint =
        Fingerprints.hashResult(
            header, id, targetId, response.getPriceQuantity(), resultCode, response.getDetail());
    recorder.recordResult(
        sequence,
        response.getEpoch(),
        response.getStep(),
        ResultCode.isRejection(resultCode),
        fingerprint);
    flow.onApplied(sequence, header, id, targetId, response.getRestingQuantity());
  }

  @Override
  public void onFinal(Response response) {
    recorder.recordOutcome(response.getSequence(), true);
  }

  @Override
  public void onRevoked(Response response) {
    recorder.recordOutcome(response.getSequence(), false);
    flow.reduceOrder(response.getFirm(), response.getClientOrderId(), Integer.MAX_VALUE);
  }

  @Override
  public void onEvent(OrderEvent event) {
    long fingerprint =
        Fingerprints.hashEvent(
            event.getHeader(), event.getClientOrderId(), event.getPriceQuantity());
    recorder.recordEvent(event.getSequence(), event.getEpoch(), event.getStep(), fingerprint);
    if (event.getKind() == EventKind.MAKER_FILL) {
      flow.reduceOrder(event.getFirm(), event.getClientOrderId(), event.getQuantity());
    }
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    recorder.recordEventOutcome(event.getSequence(), true);
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    recorder.recordEventOutcome(event.getSequence(), false);
  }
}
