package dev.novara.protocol.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import org.agrona.CloseHelper;

/** The resources of a process, which it closes in the reverse of the order that they were added. */
public final class ResourceStack implements AutoCloseable {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  public <T extends AutoCloseable> T add(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Runs {@code startUp}, and closes what it has added if it throws. */
  public void closeOnFailure(Runnable startUp) {
    try {
      startUp.run();
    } catch (RuntimeException exception) {
      CloseHelper.quietClose(this);
      throw exception;
    }
  }

  @Override
  public void close() {
    try {
      CloseHelper.closeAll(resources);
    } finally {
      resources.clear();
    }
  }
}
