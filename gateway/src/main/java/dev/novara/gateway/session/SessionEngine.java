package dev.novara.gateway.session;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.DefaultSessionFactory;
import quickfix.FixVersions;
import quickfix.Message;
import quickfix.MessageFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.field.BeginSeqNo;
import quickfix.field.EndSeqNo;
import quickfix.field.MsgType;
import quickfix.field.Text;

/**
 * Calls one firm's QuickFIX/J session, and defers the gateway's callbacks until it has returned.
 */
final class SessionEngine {

  private static final MessageFactory MESSAGE_FACTORY = new DefaultMessageFactory();

  interface SessionCall {
    void run() throws Exception;
  }

  final Session session;
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private final Runnable disconnectionHandler;

  /** {@code disconnectionHandler} runs after each call that leaves it without a connection. */
  SessionEngine(
      SessionID sessionId,
      SessionStore store,
      SessionLog log,
      ApplicationAdapter application,
      Runnable disconnectionHandler) {
    this.disconnectionHandler = disconnectionHandler;
    var settings = new SessionSettings();
    settings.setString(
        SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
    settings.setString(Session.SETTING_DATA_DICTIONARY, Dictionaries.getStandardUrl());
    settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
    settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
    try {
      session =
          new DefaultSessionFactory(application, _ -> store, _ -> log, MESSAGE_FACTORY)
              .create(sessionId, settings);
    } catch (ConfigError error) {
      throw new IllegalStateException(error);
    }
  }

  /** An exception of {@code call} ends only this connection. One of a callback ends the process. */
  void callSession(SessionCall call) {
    try {
      call.run();
    } catch (Exception exception) {
      try {
        session.disconnect(String.valueOf(exception.getMessage()), true);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    if (!session.hasResponder()) {
      callbacks.add(disconnectionHandler);
    }
    for (Runnable callback = callbacks.poll(); callback != null; callback = callbacks.poll()) {
      callback.run();
    }
  }

  void addCallback(Runnable callback) {
    callbacks.add(callback);
  }

  boolean hasCallbacks() {
    return !callbacks.isEmpty();
  }

  void sendResendRequest(int beginNumber) {
    Message request = MESSAGE_FACTORY.create(FixVersions.BEGINSTRING_FIX44, MsgType.RESEND_REQUEST);
    request.setInt(BeginSeqNo.FIELD, beginNumber);
    request.setInt(EndSeqNo.FIELD, 0);
    session.send(request);
  }

  /** Sends a Logout with {@code reason}, and ends the connection by an exception. */
  void refuseSession(String reason) throws IOException {
    Message logout = MESSAGE_FACTORY.create(FixVersions.BEGINSTRING_FIX44, MsgType.LOGOUT);
    logout.setString(Text.FIELD, reason);
    session.send(logout);
    throw new IOException(reason);
  }
}
