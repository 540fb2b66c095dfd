package dev.novara.gateway.transport;

import static dev.novara.gateway.FixMessages.createMessage;
import static dev.novara.gateway.FixMessages.getValue;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.remote.GatewayConnector;
import dev.novara.client.remote.TlsStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;

/** The test's thread runs the agent, so a call that blocked would never return. */
final class SocketAgentTest {
  private static final long TIMEOUT_NANOS = 120_000_000_000L;

  private final SocketAgent agent = new SocketAgent();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private SSLContext serverContext;
  private SSLContext clientContext;

  /** Both ends of one connection, and what the gateway's end has delivered. */
  private final class Peer implements SessionSocket.Listener {
    final List<Message> messages = new ArrayList<>();
    final SSLSocket client;
    final Connection connection;
    int garbledCount;
    boolean isEnded;

    Peer(String protocol) throws Exception {
      InetAddress host = InetAddress.getLoopbackAddress();
      SocketChannel channel;
      try (var port = ServerSocketChannel.open().bind(new InetSocketAddress(host, 0))) {
        client =
            (SSLSocket)
                clientContext.getSocketFactory().createSocket(host, port.socket().getLocalPort());
        channel = port.accept();
      }
      resources.add(channel);
      resources.add(client);
      client.setEnabledProtocols(new String[] {protocol});
      Future<?> session = startTask(client::getSession);
      SSLEngine engine = serverContext.createSSLEngine();
      engine.setUseClientMode(false);
      TlsStream stream = TlsStream.runHandshake(channel, engine, "TLSv1.3", "TLSv1.2");
      session.get();
      channel.configureBlocking(false);
      var socket =
          new SessionSocket(channel.socket(), stream, new MessageInput(stream), agent, this);
      connection = socket.connection;
      socket.start();
    }

    /** Returns {@code text}. */
    String writeText(String text) throws IOException {
      client.getOutputStream().write(text.getBytes(ISO_8859_1));
      return text;
    }

    void checkService() throws Exception {
      int count = messages.size();
      writeText(formatRequests(1));
      runUntil(() -> messages.size() > count);
      connection.send("reply");
      connection.prepareFlush().run();
      Future<byte[]> reply = startTask(() -> client.getInputStream().readNBytes(5));
      runUntil(reply::isDone);
      assertThat(reply.get()).asString(ISO_8859_1).isEqualTo("reply");
    }

    @Override
    public void onMessage(Connection source, Message message) {
      messages.add(message);
    }

    @Override
    public void onGarbledInput() {
      garbledCount++;
    }

    @Override
    public void onEnd(Connection source, String reason) {
      assertThat(isEnded).isFalse();
      isEnded = true;
    }
  }

  SocketAgentTest() throws IOException {}

  @BeforeEach
  void createContexts(@TempDir Path directory) throws IOException {
    serverContext = TlsFiles.loadContext(directory, "127.0.0.1");
    clientContext = GatewayConnector.createContext(directory.resolve("tls.crt"));
  }

  @AfterEach
  void closeSockets() {
    agent.onClose();
    CloseHelper.quietCloseAll(resources);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void messagesInRecordsOfOneBytePrecedeTheEnd(String protocol) throws Exception {
    var peer = new Peer(protocol);
    peer.checkService();
    for (char value : formatRequests(2).toCharArray()) {
      peer.writeText(String.valueOf(value));
    }
    peer.client.shutdownOutput();
    runUntil(() -> peer.isEnded);
    assertThat(peer.messages).map(message -> getValue(message, 112)).containsExactly("0", "0", "1");
    assertThat(peer.garbledCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void outputThatWaitedForTheSocketArrivesWholeAndInOrder(String protocol) throws Exception {
    var peer = new Peer(protocol);
    var expectedText = new StringBuilder();
    // The socket is full once the agent leaves output in the queue.
    for (int index = 0; !peer.connection.isCongested(); index++) {
      String text = (index + ",").repeat(10_000);
      expectedText.append(text);
      peer.connection.send(text);
      peer.connection.prepareFlush().run();
      agent.doWork();
    }
    new Peer(protocol).checkService();
    Future<byte[]> output =
        startTask(() -> peer.client.getInputStream().readNBytes(expectedText.length()));
    runUntil(output::isDone);
    assertThat(new String(output.get(), ISO_8859_1).contentEquals(expectedText)).isTrue();
  }

  @Test
  void aFloodIsReadOnlyAsFastAsItsSessionProcessesIt() throws Exception {
    var flooder = new Peer("TLSv1.3");
    var bystander = new Peer("TLSv1.3");
    var unused = startTask(() -> flooder.writeText(formatRequests(6400)));
    for (int count = 64; count <= 640; count += 64) {
      int expectedCount = count;
      runUntil(() -> flooder.messages.size() >= expectedCount);
      bystander.checkService();
      assertThat(flooder.messages).hasSize(count);
      assertThat(getValue(flooder.messages.getLast(), 112)).isEqualTo(String.valueOf(count - 1));
      IntStream.range(0, 64).forEach(_ -> flooder.connection.countProcessedInput());
      flooder.connection.prepareFlush().run();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx", "8=FIX.4.4|9=5|35=0|10=999|"})
  void garbledInputTakesManyTurns(String garbledText) throws Exception {
    var flooder = new Peer("TLSv1.3");
    String text = garbledText.replace('|', '\u0001').repeat(4000) + formatRequests(1);
    var unused = startTask(() -> flooder.writeText(text));
    int turnCount = runUntil(() -> !flooder.messages.isEmpty());
    assertThat(turnCount).isGreaterThanOrEqualTo(garbledText.contains("|") ? 4000 / 32 : 15);
    assertThat(flooder.garbledCount).isEqualTo(1);
  }

  @Test
  void aPeerThatNeverReadsIsDisconnectedAlone() throws Exception {
    var peer = new Peer("TLSv1.3");
    var bystander = new Peer("TLSv1.3");
    String text = "x".repeat(100_000);
    while (peer.connection.send(text)) {
      peer.connection.prepareFlush().run();
      agent.doWork();
    }
    runUntil(() -> peer.isEnded);
    bystander.checkService();
  }

  @Test
  void anOversizedMessageEndsOnlyItsConnection() throws Exception {
    var peer = new Peer("TLSv1.3");
    var bystander = new Peer("TLSv1.3");
    peer.writeText("8=FIX.4.4\u00019=4097\u0001");
    runUntil(() -> peer.isEnded);
    assertThat(peer.connection.isAborted()).isTrue();
    bystander.checkService();
  }

  @Test
  void aRenegotiationEndsTheConnection() throws Exception {
    var peer = new Peer("TLSv1.2");
    peer.client.startHandshake();
    runUntil(() -> peer.isEnded);
    assertThat(peer.connection.isAborted()).isTrue();
  }

  /** In TLS 1.3, a further handshake is a key update. */
  @Test
  void aKeyUpdateIsServedButAFloodOfThemEndsTheConnection() throws Exception {
    var peer = new Peer("TLSv1.3");
    peer.client.startHandshake();
    peer.checkService();
    for (int count = 0; count < 200; count++) {
      peer.client.startHandshake();
    }
    runUntil(() -> peer.isEnded);
    assertThat(peer.connection.isAborted()).isTrue();
  }

  /** Returns the count of turns that the agent has given. */
  private int runUntil(BooleanSupplier condition) {
    int turnCount = 0;
    for (long startNanos = System.nanoTime(); !condition.getAsBoolean(); ) {
      assertThat(System.nanoTime() - startNanos).isLessThan(TIMEOUT_NANOS);
      turnCount += agent.doWork();
    }
    return turnCount;
  }

  private static <T> Future<T> startTask(Callable<T> task) {
    var future = new FutureTask<>(task);
    Thread.ofPlatform().daemon().start(future);
    return future;
  }

  private static String formatRequests(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createMessage("35=1 49=FIRM1 34=1 112=" + index).toString())
        .collect(Collectors.joining());
  }
}
