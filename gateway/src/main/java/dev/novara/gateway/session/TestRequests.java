package dev.novara.gateway.session;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A session's unanswered TestRequests. The answer to one proves that the firm has read all that
 * preceded it, and was sent after it.
 */
final class TestRequests {
  private static final int MAX_COUNT = 64;

  private final ArrayDeque<TestRequest> openRequests = new ArrayDeque<>();
  private long nextId = 1;

  /** {@code reportEndIndex} follows the reports that the answer confirms. */
  record TestRequest(String id, long sendNanos, long reportEndIndex) {}

  TestRequest addRequest(long nowNanos, long reportEndIndex) {
    if (openRequests.size() == MAX_COUNT) {
      openRequests.remove();
    }
    openRequests.add(new TestRequest(Long.toString(nextId++), nowNanos, reportEndIndex));
    return openRequests.getLast();
  }

  /** Returns null if {@code id} is not that of an open request. */
  @Nullable TestRequest removeRequest(String id) {
    for (TestRequest request : openRequests) {
      if (request.id.equals(id)) {
        openRequests.remove(request);
        return request;
      }
    }
    return null;
  }

  /** Call it when the firm turns out to lack an earlier message. */
  void clear() {
    openRequests.clear();
  }
}
