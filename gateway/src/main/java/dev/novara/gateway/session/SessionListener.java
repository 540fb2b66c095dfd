package dev.novara.gateway.session;

import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.MassStatusRequest;
import dev.novara.gateway.orders.RequestOrigin;
import dev.novara.gateway.transport.Logon;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Receives what the firm does, after QuickFIX/J has returned. */
public interface SessionListener {
  /** {@code logon} has arrived, and waits until {@link #isLogonReady}. */
  void prepareLogon(Logon logon);

  boolean isLogonReady();

  /**
   * Returns whether the gateway has learned of an accepted Logon of the firm after {@code nanos}.
   */
  boolean hasLogonSince(long nanos);

  /** Returns why the waiting Logon must be refused, or null. */
  @Nullable String findLogonRefusal(boolean isTimedOut);

  /** Returns whether further messages wait, because the last Logon has not yet taken effect. */
  boolean isLogonTakingEffect();

  /** Returns whether orders would get {@code busy}, because of an earlier session's end. */
  boolean isCancelingEarlierOrders();

  /** The waiting Logon was refused, or its connection has ended. */
  void onLogonDropped();

  void onLogon(Logon logon);

  void onSequenceReset();

  /** Until the next reset, a resend can be a new request that reuses an earlier ClOrdID. */
  void onIdReusePossible();

  /**
   * Executes or answers {@code command}.
   *
   * @param age the time since the firm first sent {@code command}
   */
  void onCommand(Command command, Duration age, RequestOrigin origin);

  /** Returns the count of orders that it has examined. */
  int onMassStatusRequest(MassStatusRequest request);

  /** A request with {@code clOrdId} got a session-level Reject. */
  void onInvalidRequest(String clOrdId);

  void onLogout();
}
