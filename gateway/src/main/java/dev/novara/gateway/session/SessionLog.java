package dev.novara.gateway.session;

import java.lang.System.Logger.Level;
import quickfix.Log;

/** Logs the first errors of each connection, without the messages that they quote. */
public final class SessionLog implements Log {
  /** While it is bound, the thread's sessions are those of no firm, and log nothing. */
  public static final ScopedValue<Boolean> IS_MUTED = ScopedValue.newInstance();

  private static final System.Logger LOGGER = System.getLogger(SessionLog.class.getName());
  private static final int MAX_ERROR_COUNT = 20;

  private final String name;
  private int errorCount;

  SessionLog(String name) {
    this.name = name;
  }

  void logInfo(String text) {
    if (!IS_MUTED.isBound()) {
      LOGGER.log(Level.INFO, name + " " + text);
    }
  }

  void resetErrorCount() {
    errorCount = 0;
  }

  /** A quoted message can hold a password, so {@code text} ends before its first field. */
  @Override
  public void onErrorEvent(String text) {
    if (errorCount < MAX_ERROR_COUNT && !IS_MUTED.isBound()) {
      errorCount++;
      String summary = text.replaceFirst("(?s)(: *)?([0-9]+=[^=\u0001]*)?\u0001.*", "");
      LOGGER.log(Level.WARNING, name + ": " + summary);
    }
  }

  @Override
  public void onEvent(String text) {}

  @Override
  public void onIncoming(String message) {}

  @Override
  public void onOutgoing(String message) {}

  @Override
  public void clear() {}
}
