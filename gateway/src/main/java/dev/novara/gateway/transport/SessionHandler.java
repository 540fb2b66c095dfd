package dev.novara.gateway.transport;

import quickfix.Message;

/** Takes what a connection's reading thread has read, after its Logon was authenticated. */
public interface SessionHandler {
  void postConnect(Connection connection, Logon logon);

  void postMessage(int firm, Connection connection, Message message);

  void postEndOfInput(int firm, Connection connection, String reason);

  /** Sends a Logout to every firm. */
  void postShutdown();
}
