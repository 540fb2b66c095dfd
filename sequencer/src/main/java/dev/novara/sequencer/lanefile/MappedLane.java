package dev.novara.sequencer.lanefile;

import dev.novara.protocol.runtime.DetachableMapping;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The two files of a lane that its client can write. While the lane is detached, the sequencer sees
 * private memory instead: it finds no requests, and nobody reads its events.
 */
final class MappedLane {
  private final DetachableMapping requests;
  private final DetachableMapping events;
  private final AtomicBoolean isModified = new AtomicBoolean();
  private volatile boolean isDetached = true;

  MappedLane(DetachableMapping requests, DetachableMapping events) {
    this.requests = requests;
    this.events = events;
  }

  boolean isDetached() {
    return isDetached;
  }

  void markModified() {
    isModified.set(true);
  }

  /** Returns true if {@link #markModified} was called since the last call. */
  boolean consumeModification() {
    return isModified.getAndSet(false);
  }

  synchronized void detachFiles() {
    if (!isDetached) {
      isDetached = true;
      requests.detachFile();
      events.detachFile();
    }
  }

  synchronized void attachFiles() {
    isDetached = false;
    events.attachFile();
    requests.attachFile();
  }

  /** Returns false if an access to the lane would raise SIGBUS. */
  boolean populatePages() {
    return requests.populatePages() && events.populatePages();
  }

  /** See {@link DetachableMapping#repairFile}. */
  boolean repairFiles() {
    return requests.repairFile() && events.repairFile();
  }
}
