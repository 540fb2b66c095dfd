package dev.novara.gateway.binary;

import dev.novara.gateway.log.Replay;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.ingress.IngressEndpoint;
import dev.novara.protocol.ingress.IngressSession;
import dev.novara.protocol.ingress.InputAge;
import java.util.concurrent.CompletableFuture;

/** What a {@link BinarySession} needs from the sequencers and the replicas. */
interface Venue {
  /** Returns whether a bind would reach an active sequencer. */
  boolean hasSequencer();

  /** See {@link IngressEndpoint#bind}. */
  IngressSession bind(
      int firm, long clientId, long challenge, long timeoutNanos, IngressSession.Listener listener);

  /** See {@link IngressEndpoint#markLive(int, long, InputAge)}. */
  void markLive(int firm, long timeoutNanos, InputAge inputAge);

  void startReplay(Replay replay);

  CompletableFuture<OpenOrders> findOpenOrders(int firm, long afterOrderId, long minStep);

  /** Asks for a call of {@link BinarySession#poll} soon. */
  void schedulePoll(BinarySession session);

  /** Asks for a call of {@link BinarySession#sendNotice}, which responses may precede. */
  void scheduleNotice(BinarySession session);
}
