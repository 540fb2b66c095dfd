package dev.novara.gateway.owner;

import dev.novara.gateway.cache.CacheFollower;
import dev.novara.gateway.link.FirmBinding;
import dev.novara.gateway.link.FirmLink;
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

  /** The binding that the current attempt replaces. It keeps other programs away until then. */
  private @Nullable FirmBinding previousBinding;

  private @Nullable String failure;
  private long attemptIndex;
  private long timeoutNanos;
  private int fenceEpoch;
  private long fenceStep;
  private long retryNanos;
  private long unboundNanos;

  /** The highest count of the firm's binds that this binder's attempts explain. */
  private long maxBindCount = Integer.MAX_VALUE;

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
    return failure == null && follower.getFirm(firm).getBindCount() > maxBindCount
        ? "another program has bound the firm"
        : failure;
  }

  long getTimeoutNanos() {
    return timeoutNanos;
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

  /** A bind changes the registration, so it needs a cache that would show a takeover. */
  boolean canBind() {
    return (state == State.UNBOUND || state == State.BOUND)
        && clock.nanoTime() - retryNanos >= 0
        && follower.isCurrent()
        && link.hasSequencer(firm);
  }

  /** Starts a bind, which replaces any current one. */
  void bindFirm(long newTimeoutNanos) {
    setState(State.BINDING);
    timeoutNanos = newTimeoutNanos;
    maxBindCount++;
    previousBinding = binding;
    binding = link.bind(firm, clientId, timeoutNanos, new Attempt(++attemptIndex));
  }

  /** Returns true once for each binding, when the cache has reached its fence. */
  boolean tryPassFence() {
    // Until the feed names the fence's epoch, the cached steps can be ones that a restore has lost.
    if (state != State.FENCED
        || follower.getLastEpoch() < fenceEpoch
        || follower.getCompleteStep(firm) < fenceStep) {
      return false;
    }
    setState(State.BOUND);
    maxBindCount = follower.getFirm(firm).getBindCount();
    return true;
  }

  void close() {
    closePreviousBinding();
    if (binding != null) {
      binding.close();
    }
  }

  private void closePreviousBinding() {
    if (previousBinding != null) {
      previousBinding.close();
    }
    previousBinding = null;
  }

  private void setState(State newState) {
    if (state == State.BOUND) {
      unboundNanos = clock.nanoTime();
    }
    state = newState;
  }

  private void handleUnbind(UnbindCause cause) {
    setState(State.UNBOUND);
    closePreviousBinding();
    binding = null;
    retryNanos = clock.nanoTime() + RETRY_NANOS;
    if (cause == UnbindCause.FIRM_IN_USE || cause == UnbindCause.NO_SEQUENCER) {
      maxBindCount--;
    }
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
        closePreviousBinding();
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
