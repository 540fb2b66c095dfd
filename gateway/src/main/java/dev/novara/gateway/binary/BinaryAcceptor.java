package dev.novara.gateway.binary;

import dev.novara.client.remote.ByteStream;
import dev.novara.client.remote.MessageReader;
import dev.novara.client.remote.TlsStream;
import dev.novara.client.remote.codec.LoggedOnEncoder;
import dev.novara.client.remote.codec.LogonDecoder;
import dev.novara.gateway.transport.LogonListener;
import dev.novara.gateway.transport.Passwords;
import dev.novara.gateway.transport.SessionPassword;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Runs each connection's handshake and Logon on a virtual thread, and then passes it on. */
final class BinaryAcceptor implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(BinaryAcceptor.class.getName());
  private static final int MAX_CONNECTIONS_PER_FIRM = 8;

  /** A connection whose password was right. */
  final class Login {
    final int firm;
    final ByteStream stream;
    final MessageReader reader;
    volatile boolean isRevoked;

    /** Its session while that moves to another shard's thread, and otherwise null. */
    @Nullable BinarySession movingSession;

    private final SessionPassword password;
    private final Consumer<Login> handler;

    private Login(
        int firm,
        String password,
        ByteStream stream,
        MessageReader reader,
        Consumer<Login> handler) {
      this.handler = handler;
      this.firm = firm;
      this.password = new SessionPassword(passwords, firm, password);
      this.stream = stream;
      this.reader = reader;
    }

    /** Passes the connection to the firm's current shard. The caller must not use it any more. */
    void moveSession(BinarySession session) {
      movingSession = session;
      handler.accept(this);
    }

    void close(String reason) {
      CloseHelper.quietClose(stream);
      logins.remove(this);
      LOGGER.log(System.Logger.Level.DEBUG, "closed a connection of firm {0}: {1}", firm, reason);
    }
  }

  private final SSLContext tlsContext;
  private final Passwords passwords;
  private final IntPredicate isServed;
  private final long clusterId;
  private final long finalityBoundNanos;
  private final Set<Login> logins = ConcurrentHashMap.newKeySet();
  private final LogonListener listener;

  BinaryAcceptor(
      InetSocketAddress address,
      SSLContext tlsContext,
      Passwords passwords,
      IntPredicate isServed,
      long clusterId,
      long finalityBoundNanos) {
    this.tlsContext = tlsContext;
    this.passwords = passwords;
    this.isServed = isServed;
    this.clusterId = clusterId;
    this.finalityBoundNanos = finalityBoundNanos;
    listener = new LogonListener(address);
  }

  /** Starts to pass connections to {@code handler}, on any thread. */
  void start(Consumer<Login> handler) {
    listener.start(
        "binary-acceptor", (socket, _, _) -> logOn(socket, handler), this::checkPasswords);
  }

  boolean hasLogins() {
    return !logins.isEmpty();
  }

  @Override
  public void close() {
    listener.close();
  }

  private void logOn(SocketChannel socket, Consumer<Login> handler)
      throws IOException, InterruptedException {
    SSLEngine engine = tlsContext.createSSLEngine();
    engine.setUseClientMode(false);
    ByteStream stream = TlsStream.runHandshake(socket, engine);
    var reader = new MessageReader();
    var output = new SessionOutput();
    Login login;
    try {
      reader.waitForMessage(stream);
      LogonDecoder logon = reader.decode(new LogonDecoder());
      String password = logon.password();
      login = new Login(logon.firm(), password, stream, reader, handler);
      reader.consumeMessage();
      if (!isServed.test(login.firm) || !passwords.verifyLogon(login.firm, password)) {
        throw new ProtocolException(
            "firm " + login.firm + " is not on a network lane, or its password is wrong");
      }
    } catch (ProtocolException exception) {
      output.appendLogout(true, String.valueOf(exception.getMessage()));
      output.writer.writeTo(stream);
      throw exception;
    }
    if (!tryAddLogin(login)) {
      String reason = "firm " + login.firm + " has " + MAX_CONNECTIONS_PER_FIRM + " connections";
      output.appendLogout(false, reason);
      output.writer.writeTo(stream);
      throw new ProtocolException(reason);
    }
    try {
      output
          .writer
          .append(new LoggedOnEncoder())
          .clusterId(clusterId)
          .finalityBoundNanos(finalityBoundNanos);
      output.writer.writeTo(stream);
      listener.keepOpen(socket);
      socket.configureBlocking(false);
    } catch (IOException exception) {
      login.close(String.valueOf(exception.getMessage()));
      throw exception;
    }
    handler.accept(login);
  }

  private synchronized boolean tryAddLogin(Login login) {
    long count = logins.stream().filter(other -> other.firm == login.firm).count();
    return count < MAX_CONNECTIONS_PER_FIRM && logins.add(login);
  }

  private void checkPasswords() {
    for (Login login : logins) {
      if (listener.pollRevocation(login.password)) {
        login.isRevoked = true;
      }
    }
  }
}
