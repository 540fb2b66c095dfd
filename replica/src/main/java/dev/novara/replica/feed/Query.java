package dev.novara.replica.feed;

import dev.novara.protocol.feed.FeedError;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.log.LogDamageException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request that one thread computes, and whose outcome the server's thread polls. */
final class Query {
  private final long requiredStep;
  private final Supplier<byte[]> computation;
  private boolean isThrottled = true;
  private volatile byte @Nullable [] result;
  private volatile @Nullable FeedError error;

  /** The computation must not run before {@code requiredStep} is applied. */
  Query(long requiredStep, Supplier<byte[]> computation) {
    this.requiredStep = requiredStep;
    this.computation = computation;
  }

  /** Lets the next query follow without a pause. Only for the operator, before the submission. */
  Query disableThrottling() {
    isThrottled = false;
    return this;
  }

  boolean isThrottled() {
    return isThrottled;
  }

  long getRequiredStep() {
    return requiredStep;
  }

  byte @Nullable [] getResult() {
    return result;
  }

  @Nullable FeedError getError() {
    return error;
  }

  /** Ends the query, and prevents its computation if that has not begun. */
  void fail(FeedError cause) {
    error = cause;
  }

  void computeResult() {
    try {
      if (error == null) {
        result = computation.get();
      }
    } catch (RequestRefusedException exception) {
      error = exception.getError();
    } catch (LogDamageException | DiskFullException exception) {
      error = FeedError.STORAGE_FAILURE;
    }
  }
}
