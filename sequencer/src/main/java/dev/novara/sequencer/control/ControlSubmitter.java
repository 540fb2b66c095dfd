package dev.novara.sequencer.control;

import dev.novara.book.VenueControls;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Passes one control at a time to the round thread, and learns its step from the book. */
final class ControlSubmitter {
  /** Is not called if the epoch ends first. */
  @FunctionalInterface
  interface CommitListener {
    void onCommit(long step, int resultCode);
  }

  private final VenueControls controls;
  private final VenueStepSink sink;
  private @Nullable CommitListener openListener;

  /** The book's count of committed controls after the open request. */
  private long endCount;

  private long bandResetCount;

  ControlSubmitter(VenueControls controls, VenueStepSink sink) {
    this.controls = controls;
    this.sink = sink;
  }

  boolean isIdle() {
    return openListener == null;
  }

  /** Returns false while another step of the venue is open. */
  boolean trySubmit(ControlStep control, CommitListener listener) {
    return trySubmit(
        () -> sink.requestControl(control),
        1,
        (step, resultCode) -> {
          if (resetsBand(control.kind()) && !ResultCode.isRejection(resultCode)) {
            bandResetCount++;
          }
          listener.onCommit(step, resultCode);
        });
  }

  /** Returns the count of committed controls that have set the price band or halted the venue. */
  long getBandResetCount() {
    return bandResetCount;
  }

  /**
   * Submits for each firm a cancel on disconnect and the control that ends the registration, with
   * no request between them. Returns false while another step of the venue is open.
   */
  boolean trySubmitDisconnects(int[] firms, CommitListener listener) {
    long[] words =
        Arrays.stream(firms).boxed().flatMapToLong(ControlSubmitter::encodeDisconnect).toArray();
    return trySubmit(() -> sink.requestVenueStep(words), firms.length, listener);
  }

  private static LongStream encodeDisconnect(int firm) {
    long cancelHeader = StepBatch.packHeader(firm, OrderType.DISCONNECT_CANCEL, 0);
    var end = ControlStep.create(ControlKind.SET_CANCEL_ON_DISCONNECT, firm);
    return LongStream.of(
        cancelHeader, 0, 0, 0, end.getHeader(), 0, end.value(), end.getPriceQuantity());
  }

  private boolean trySubmit(BooleanSupplier request, int controlCount, CommitListener listener) {
    if (!isIdle()) {
      return false;
    }
    endCount = controls.getCommittedControlCount() + controlCount;
    if (!request.getAsBoolean()) {
      return false;
    }
    openListener = listener;
    return true;
  }

  private static boolean resetsBand(ControlKind kind) {
    return kind == ControlKind.SET_PRICE_BAND
        || kind == ControlKind.HALT
        || kind == ControlKind.CLOSE;
  }

  void poll() {
    CommitListener listener = openListener;
    if (listener != null && controls.getCommittedControlCount() >= endCount) {
      openListener = null;
      listener.onCommit(controls.getCommittedControlStep(), controls.getCommittedControlResult());
    }
  }

  void reset() {
    openListener = null;
  }
}
