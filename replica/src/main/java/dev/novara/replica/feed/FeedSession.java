package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedMessages.HEADER_BYTES;

import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.net.Principal;
import org.jspecify.annotations.Nullable;

/** One client connection, with at most one subscription and one query in progress. */
final class FeedSession {
  final Principal client;
  final long keyStep;
  final MessageSender sender;
  final FirmAccess access;
  @Nullable Subscription subscription;
  long selectedLaneMask = -1;

  private @Nullable Query query;
  private int queryType;
  private int queryRequestId;
  private int sentResultBytes;

  FeedSession(Principal client, long keyStep, MessageSender sender, FirmAccess access) {
    this.client = client;
    this.keyStep = keyStep;
    this.sender = sender;
    this.access = access;
  }

  boolean hasQuery() {
    return query != null;
  }

  boolean hasOrdersQuery() {
    return query != null && queryType == FeedRequest.ORDERS;
  }

  void setQuery(FeedRequest request, Query startedQuery) {
    query = startedQuery;
    queryType = request.type();
    queryRequestId = request.requestId();
    sentResultBytes = 0;
  }

  /** Ends the subscription and any query that has no result yet. */
  void failRequests(FeedError error) {
    if (subscription != null) {
      subscription.fail(error);
    }
    if (query != null && query.getResult() == null) {
      query.fail(error);
    }
  }

  /** Ends the subscription and the query, and withholds any result. */
  void abortRequests(FeedError error) {
    failRequests(error);
    if (query != null) {
      query.fail(error);
    }
  }

  /** Sends the query's error or the next part of its result, and returns a work count. */
  int sendQueryOutcome() {
    if (query == null) {
      return 0;
    }
    FeedError error = query.getError();
    if (error != null) {
      sender.sendError(error, queryRequestId);
      query = null;
      return 1;
    }
    byte[] result = query.getResult();
    if (result == null || !sender.hasCapacity()) {
      return 0;
    }
    int length =
        Math.min(result.length - sentResultBytes, sender.getBuffer().capacity() - HEADER_BYTES);
    boolean hasMore = sentResultBytes + length < result.length;
    sender.getBuffer().putBytes(HEADER_BYTES, result, sentResultBytes, length);
    if (!sender.sendMessage(
        FeedMessages.RESULT, hasMore ? 1 : 0, queryRequestId, HEADER_BYTES + length)) {
      return 0;
    }
    sentResultBytes += length;
    query = hasMore ? query : null;
    return 1;
  }
}
