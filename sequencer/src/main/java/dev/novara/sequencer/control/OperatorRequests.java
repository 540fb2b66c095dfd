package dev.novara.sequencer.control;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.ProtocolVersions;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** The operator's requests of one epoch. Each is applied once, and answered when it is final. */
final class OperatorRequests {
  /** Further requests are ignored, and their clients resend them. */
  private static final int MAX_OPEN_COUNT = 256;

  /** A copy of a request would have to be delayed past this many others to be applied again. */
  private static final int MAX_FINAL_COUNT = 65_536;

  private static final class Request {
    final long id;
    final ControlStep control;
    long step;
    int resultCode;
    boolean isFinal;

    Request(long id, ControlStep control) {
      this.id = id;
      this.control = control;
    }
  }

  private final ControlSubmitter submitter;
  private final VenueController.ResponseSink responseSink;
  private final Map<Long, Request> requestsById = new HashMap<>();
  private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();
  private final ArrayDeque<Request> submittedRequests = new ArrayDeque<>();
  private final ArrayDeque<Request> finalRequests = new ArrayDeque<>();
  private final ControlSubmitter.CommitListener commitListener = this::onCommit;

  OperatorRequests(ControlSubmitter submitter, VenueController.ResponseSink responseSink) {
    this.submitter = submitter;
    this.responseSink = responseSink;
  }

  void addRequest(long requestId, int epoch, ControlStep control) {
    // The step would stop this sequencer's own book.
    if (control.kind() == ControlKind.START_VERSION
        && control.value() == ControlStep.VERSION_MARKER
        && control.operand() > ProtocolVersions.SUPPORTED.max()) {
      return;
    }
    Request request = requestsById.get(requestId);
    if (request != null) {
      if (request.isFinal) {
        sendResponse(request, epoch);
      }
    } else if (waitingRequests.size() + submittedRequests.size() < MAX_OPEN_COUNT) {
      waitingRequests.add(new Request(requestId, control));
      requestsById.put(requestId, waitingRequests.getLast());
    }
  }

  /** Returns the count of requests that were submitted or answered. */
  int poll(int epoch, long finalStep) {
    int workCount = 0;
    if (!waitingRequests.isEmpty()
        && submitter.trySubmit(waitingRequests.getFirst().control, commitListener)) {
      submittedRequests.add(waitingRequests.removeFirst());
      workCount++;
    }
    for (; isFinal(finalStep); workCount++) {
      Request request = submittedRequests.removeFirst();
      request.isFinal = true;
      sendResponse(request, epoch);
      finalRequests.add(request);
      if (finalRequests.size() > MAX_FINAL_COUNT) {
        requestsById.remove(finalRequests.removeFirst().id);
      }
    }
    return workCount;
  }

  void reset() {
    requestsById.clear();
    waitingRequests.clear();
    submittedRequests.clear();
    finalRequests.clear();
  }

  /** Returns whether the oldest submitted request is final. */
  private boolean isFinal(long finalStep) {
    Request request = submittedRequests.peekFirst();
    return request != null && request.step != 0 && request.step <= finalStep;
  }

  private void onCommit(long step, int resultCode) {
    submittedRequests.getLast().step = step;
    submittedRequests.getLast().resultCode = resultCode;
  }

  private void sendResponse(Request request, int epoch) {
    responseSink.sendControlResponse(request.id, epoch, request.step, request.resultCode);
  }
}
