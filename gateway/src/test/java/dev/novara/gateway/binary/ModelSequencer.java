package dev.novara.gateway.binary;

import static dev.novara.protocol.ingress.IngressMessages.getWord;

import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressSession;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.protocol.lane.EventWords;
import java.util.Queue;
import java.util.Random;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The leader's side of binds and requests, for the one firm of a {@link ModelLog}. */
final class ModelSequencer {
  /** A planted bug. */
  boolean acceptsOldTokens;

  private final ModelLog log;
  private final Random random;
  private @Nullable Session current;

  /** The last session that was bound, until its gateway closes it. */
  private @Nullable Session reservingSession;

  private long challenge;
  private int challengeCount;

  ModelSequencer(ModelLog log, Random random) {
    this.log = log;
    this.random = random;
  }

  /** The queues are the two directions of a gateway's link. */
  IngressSession bind(
      long token, IngressSession.Listener listener, Queue<Runnable> up, Queue<Runnable> down) {
    var session = new Session(token, listener, up, down);
    up.add(
        () -> {
          if (token == 0 || token != challenge) {
            challenge = (long) log.history.getLastEpoch() << 32 | ++challengeCount;
            session.end(UnbindCause.CHALLENGE, challenge);
            return;
          }
          challenge = 0;
          endSession(UnbindCause.REPLACED);
          current = session;
          session.fenceStep = log.appendFence();
          session.recordIndex = log.records.size();
        });
    return session;
  }

  boolean hasReservation() {
    return reservingSession != null;
  }

  void endSession(UnbindCause cause) {
    if (current != null) {
      current.end(cause, 0);
    }
    current = null;
  }

  /** Loses a random part of what is not final. */
  void failOver() {
    challenge = 0;
    endSession(UnbindCause.EPOCH_ENDED);
    long keptStep = random.nextLong(log.finalStep, log.lastStep + 1);
    log.startEpoch(log.history.getLastEpoch() + random.nextInt(1, 3), keptStep);
  }

  void sendOutput() {
    Session session = current;
    if (session == null || log.finalStep < session.fenceStep) {
      return;
    }
    if (!session.isBound) {
      session.isBound = true;
      reservingSession = session;
      session.send(() -> session.listener.onBound(session.token, session.fenceStep));
    }
    // A step's events can span several messages.
    int endIndex = Math.min(log.records.size(), session.recordIndex + 1 + random.nextInt(2000));
    for (; session.recordIndex < endIndex; session.recordIndex++) {
      long[] record = log.records.get(session.recordIndex);
      if (ModelLog.isEvent(record)) {
        boolean isTaker = StepBatch.unpackFirm(record[FeedRecord.HEADER_WORD]) == ModelLog.FIRM;
        int kind = isTaker ? EventWords.TAKER_FILL : EventWords.MAKER_FILL;
        DirectBuffer words =
            wrapWords(
                EventWords.packHeader(log.history.getLastEpoch(), ModelLog.FIRM, kind, 0),
                record[FeedRecord.STEP_WORD],
                record[FeedRecord.ORDER_ID_WORD],
                record[FeedRecord.PRICE_QUANTITY_WORD]);
        session.send(() -> session.listener.onEvents(words, 0, 1));
      }
    }
    long finalStep = log.finalStep;
    if (endIndex == log.records.size() && finalStep > session.sentFinalStep) {
      session.sentFinalStep = finalStep;
      session.send(
          () -> {
            session.receivedFinalStep = finalStep;
            session.listener.onFinality(finalStep);
          });
    }
  }

  private static DirectBuffer wrapWords(long... words) {
    var buffer = new UnsafeBuffer(new byte[words.length * Long.BYTES]);
    for (int index = 0; index < words.length; index++) {
      buffer.putLong(index * Long.BYTES, words[index]);
    }
    return buffer;
  }

  private final class Session implements IngressSession {
    final long token;
    final Listener listener;
    final Queue<Runnable> up;
    final Queue<Runnable> down;
    long fenceStep;
    int recordIndex;
    boolean isBound;
    boolean isEnded;
    long sentFinalStep;
    long receivedFinalStep;

    Session(long token, Listener listener, Queue<Runnable> up, Queue<Runnable> down) {
      this.token = token;
      this.listener = listener;
      this.up = up;
      this.down = down;
    }

    @Override
    public void sendTimedRequest(
        long requestToken, DirectBuffer buffer, int offset, long deadlineNanos) {
      throw new UnsupportedOperationException("a binary request has no deadline");
    }

    @Override
    public void sendRecord(long recordToken, DirectBuffer buffer, int offset, int length) {
      throw new UnsupportedOperationException("a binary session has no gateway records");
    }

    @Override
    public void sendRequests(long requestToken, DirectBuffer buffer, int offset, int count) {
      for (int index = 0; index < count; index++) {
        int position = offset + index * IngressMessages.REQUEST_BYTES;
        long orderId = getWord(buffer, position, StepBatch.CLIENT_ORDER_ID_WORD);
        long priceQuantity = getWord(buffer, position, StepBatch.PRICE_QUANTITY_WORD);
        up.add(() -> applyRequest(requestToken, orderId, priceQuantity));
      }
    }

    @Override
    public long getFinalStep() {
      return receivedFinalStep;
    }

    @Override
    public void release() {
      isEnded = true;
    }

    @Override
    public void close() {
      isEnded = true;
      if (equals(reservingSession)) {
        reservingSession = null;
      }
    }

    void end(UnbindCause cause, long newChallenge) {
      send(
          () -> {
            isEnded = true;
            listener.onUnbound(cause, newChallenge);
          });
    }

    void send(Runnable callback) {
      down.add(
          () -> {
            if (!isEnded) {
              callback.run();
            }
          });
    }

    private void applyRequest(long requestToken, long orderId, long priceQuantity) {
      if (acceptsOldTokens || (current != null && current.token == requestToken)) {
        long result =
            random.nextInt(5) == 0
                ? 0
                : IngressMessages.packResult(
                    log.appendOrder(orderId, priceQuantity, random.nextInt(3)), ResultCode.RESTING);
        send(() -> listener.onResponses(wrapWords(result, 0), 0, 1));
      }
    }
  }
}
