package dev.novara.gateway.owner;

import dev.novara.gateway.cache.CacheFollower;
import dev.novara.gateway.link.FirmBinding;
import dev.novara.gateway.link.FirmLink;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.UnbindCause;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Keeps one firm bound for its owner, across failovers and changes of the timeout. */
final class FirmBinder {
  /** How long a Logon waits for the end of the firm's session at another gateway. */
  static final long IN_USE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  interface ResponseHandler {
    void onResponse(long id, int resultCode, long step);
  }

  private enum State {
    UNBOUND,
    BINDING,
    /** The fence is final, and the cache does not have it yet. */
    FENCED,
    BOUND
  }

  private final int firm;
  private final long clientId;
  private final FirmLink link;
  private final CacheFollower follower;
  private final NanoClock clock;
  private final ResponseHandler responseHandler;
  private State state = State.UNBOUND;
  private @Nullable FirmBinding binding;

  /** The last binding that was bound. It reserves the firm until the next one is. */
  private @Nullable FirmBinding reservingBinding;

  private @Nullable String failure;
  private long attemptIndex;
  private BindMode mode = BindMode.IF_UNUSED;
  private long timeoutNanos;
  private int fenceEpoch;
  private long fenceStep;
  private long retryNanos;
  private long unboundNanos;

  /** The last fence that the cache has passed. */
  private long passedFenceStep = Long.MAX_VALUE;

  FirmBinder(
      int firm,
      long clientId,
      FirmLink link,
      CacheFollower follower,
      NanoClock clock,
      ResponseHandler responseHandler) {
    this.firm = firm;
    this.clientId = clientId;
    this.link = link;
    this.follower = follower;
    this.clock = clock;
    this.responseHandler = responseHandler;
    retryNanos = clock.nanoTime();
    unboundNanos = retryNanos;
  }

  /** Returns the binding if the cache has all that earlier bindings have logged, or null. */
  @Nullable FirmBinding findBinding() {
    return state == State.BOUND ? binding : null;
  }

  /** Returns why the firm must not be bound again, or null. */
  @Nullable String findFailure() {
    return failure == null && follower.getFirm(firm).getOtherBindStep() > passedFenceStep
        ? "another program has bound the firm"
        : failure;
  }

  /** Returns the timeout that the log had when the cache passed the binding's fence. */
  long getTimeoutNanos() {
    return timeoutNanos;
  }

  boolean hasChangedTimeout() {
    return mode == BindMode.CHANGE_TIMEOUT;
  }

  long getFenceStep() {
    return fenceStep;
  }

  boolean isAwaitingFence() {
    return state == State.FENCED;
  }

  /** Returns for how long it has had no binding. */
  long getUnboundNanos() {
    return state == State.BOUND ? 0 : clock.nanoTime() - unboundNanos;
  }

  /** With a cache that is behind, a binding would hold the firm without serving it. */
  boolean canBind() {
    return (state == State.UNBOUND || state == State.BOUND)
        && clock.nanoTime() - retryNanos >= 0
        && follower.isCurrent()
        && link.hasSequencer(firm);
  }

  /** Starts a bind, which replaces any current one. */
  void bindFirm(BindMode newMode, long newTimeoutNanos) {
    setState(State.BINDING);
    mode = newMode;
    timeoutNanos = newTimeoutNanos;
    binding = link.bind(firm, clientId, timeoutNanos, mode, new Attempt(++attemptIndex));
  }

  /** Returns whether the cache has reached a fence that awaits {@link #passFence}. */
  boolean isAtFence() {
    // Until the feed names the fence's epoch, the cached steps can be ones that a restore has lost.
    return state == State.FENCED
        && follower.getLastEpoch() >= fenceEpoch
        && follower.getCompleteStep(firm) >= fenceStep;
  }

  void passFence() {
    setState(State.BOUND);
    passedFenceStep = fenceStep;
    if (mode.keepsRegistration()) {
      timeoutNanos = follower.getFirm(firm).getDisconnectTimeoutNanos();
    }
  }

  void close() {
    if (binding != null && !binding.equals(reservingBinding)) {
      binding.close();
    }
    replaceReservingBinding(null);
  }

  private void replaceReservingBinding(@Nullable FirmBinding newBinding) {
    if (reservingBinding != null) {
      reservingBinding.close();
    }
    reservingBinding = newBinding;
  }

  private void setState(State newState) {
    if (state == State.BOUND) {
      unboundNanos = clock.nanoTime();
    }
    state = newState;
  }

  private void handleUnbind(UnbindCause cause) {
    setState(State.UNBOUND);
    binding = null;
    retryNanos = clock.nanoTime() + RETRY_NANOS;
    if (cause.isPermanent()
        || cause == UnbindCause.REPLACED
        || (cause == UnbindCause.FIRM_IN_USE && getUnboundNanos() > IN_USE_TIMEOUT_NANOS)) {
      failure = "its bind has ended with " + cause.name().toLowerCase(Locale.ROOT);
    }
  }

  private final class Attempt implements FirmBinding.Listener {
    private final long index;

    Attempt(long index) {
      this.index = index;
    }

    @Override
    public void onBound(int epoch, long step) {
      if (index == attemptIndex) {
        setState(State.FENCED);
        replaceReservingBinding(binding);
        fenceEpoch = epoch;
        fenceStep = step;
      }
    }

    @Override
    public void onUnbound(UnbindCause cause) {
      if (index == attemptIndex) {
        handleUnbind(cause);
      }
    }

    @Override
    public void onResponse(long id, int resultCode, long step, long detail) {
      if (index == attemptIndex) {
        responseHandler.onResponse(id, resultCode, step);
      }
    }
  }
}
