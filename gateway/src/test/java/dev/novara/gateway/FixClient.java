package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.gateway.FixMessages.createMessage;
import static dev.novara.gateway.FixMessages.getType;
import static dev.novara.gateway.FixMessages.getValue;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.gateway.transport.MessageReader;
import dev.novara.protocol.ClusterConfig;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.agrona.CloseHelper;
import quickfix.Message;

/**
 * A blocking FIX initiator that validates what it receives against the standard dictionary. It
 * keeps its sequence numbers across connections, and fills gaps in both directions.
 */
public final class FixClient implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 60_000;

  static {
    // On a busy host, a new JVM would use up the time to log on after it has connected.
    FixMessages.createReceivedMessage("35=A 49=FIRM0 34=1");
    try {
      SSLEngine engine = SSLContext.getDefault().createSSLEngine();
      engine.setUseClientMode(true);
      engine.wrap(
          ByteBuffer.allocate(0), ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
    } catch (NoSuchAlgorithmException | SSLException exception) {
      throw new IllegalStateException(exception);
    }
  }

  public final int firm;

  private final Path directory;
  private final List<Message> sentMessages = new ArrayList<>();
  private final TreeMap<Integer, Message> receivedMessages = new TreeMap<>();
  private InetSocketAddress address;
  private int expectedNumber = 1;
  private boolean allowsUserDefinedFields;
  private Socket tcpSocket;
  private SSLSocket tlsSocket;
  private InputStream input;

  /** {@code directory} has the certificate and the passwords. */
  public FixClient(String host, int port, Path directory, int firm) {
    address = new InetSocketAddress(host, port);
    this.directory = directory;
    this.firm = firm;
  }

  /** Makes the next connection go to {@code gateway}. */
  public FixClient selectGateway(ClusterConfig.Gateway gateway) {
    address = new InetSocketAddress(gateway.host(), gateway.port());
    return this;
  }

  Path getPasswordFile() {
    return directory.resolve("passwords/firm" + firm + ".password");
  }

  /** Opens a connection, and verifies the gateway's certificate and host name. */
  public FixClient connect() throws Exception {
    close();
    var trustStore = KeyStore.getInstance("PKCS12");
    trustStore.load(null, null);
    try (InputStream certificate = Files.newInputStream(directory.resolve("tls.crt"))) {
      trustStore.setCertificateEntry(
          "gateway", CertificateFactory.getInstance("X.509").generateCertificate(certificate));
    }
    var trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(trustStore);
    var context = SSLContext.getInstance("TLS");
    context.init(null, trustManagers.getTrustManagers(), null);
    tcpSocket = new Socket(address.getHostString(), address.getPort());
    tcpSocket.setTcpNoDelay(true);
    tcpSocket.setSoTimeout(TIMEOUT_MILLIS);
    tlsSocket =
        (SSLSocket)
            context
                .getSocketFactory()
                .createSocket(tcpSocket, address.getHostString(), address.getPort(), true);
    var parameters = tlsSocket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    tlsSocket.setSSLParameters(parameters);
    input = new BufferedInputStream(tlsSocket.getInputStream());
    return this;
  }

  /** Connects and logs on. {@code extraFields} is empty or starts with a space. */
  public FixClient logOn(String extraFields) throws Exception {
    connect();
    receivedMessages.clear();
    if (extraFields.contains("141=Y")) {
      sentMessages.clear();
      expectedNumber = 1;
    }
    allowsUserDefinedFields |= extraFields.contains("7002=Y");
    send(getLogonFields() + extraFields);
    int number = storeMessage(assertFields(readLogonReply(), "35=A"));
    assertThat(number).as("MsgSeqNum of the Logon").isGreaterThanOrEqualTo(expectedNumber);
    if (number > expectedNumber) {
      send("35=2 7=" + expectedNumber + " 16=0");
    }
    return this;
  }

  void logOut() throws Exception {
    send("35=5");
    expect("35=5");
    assertDisconnected();
  }

  /** Stores and sends a message. After an exception, a later ResendRequest still gets it. */
  void send(String fields) throws IOException {
    sendTogether(fields);
  }

  /** Sends the messages in one write. */
  public void sendTogether(String... messages) throws IOException {
    var text = new StringBuilder();
    for (String fields : messages) {
      sentMessages.add(
          createMessage(fields + " 49=FIRM" + firm + " 34=" + (sentMessages.size() + 1)));
      text.append(sentMessages.getLast());
    }
    writeText(text.toString());
  }

  /** Sends a message whose {@code fields} include MsgSeqNum, and reads {@code expectedReplies}. */
  public void exchangeRaw(String fields, String... expectedReplies) throws Exception {
    writeText(createMessage(fields + " 49=FIRM" + firm).toString());
    for (String expectedFields : expectedReplies) {
      assertFields(readMessage(), expectedFields);
    }
  }

  /** Returns the fields of a Logon, without MsgSeqNum. */
  public String getLogonFields() throws IOException {
    return "35=A 98=0 108=120 554=" + Files.readString(getPasswordFile()).strip();
  }

  public void writeText(String text) throws IOException {
    tlsSocket.getOutputStream().write(text.getBytes(ISO_8859_1));
  }

  /** Makes the gateway resend everything from {@code number} on. */
  void requestResend(int number) throws IOException {
    expectedNumber = number;
    send("35=2 7=" + number + " 16=0");
  }

  /** Returns the next application message, Reject or Logout. */
  public Message receive() throws Exception {
    while (true) {
      Message message = receivedMessages.remove(expectedNumber);
      if (message == null) {
        storeMessage(readMessage());
      } else if (getType(message).equals("4")) {
        expectedNumber = Integer.parseInt(getValue(message, 36));
      } else {
        expectedNumber++;
        if (getType(message).equals("1")) {
          send("35=0 112=" + getValue(message, 112));
        }
        if (message.isApp() || List.of("3", "5").contains(getType(message))) {
          return message;
        }
      }
    }
  }

  public Message expect(String expectedFields) throws Exception {
    return assertFields(receive(), expectedFields);
  }

  /** Sends {@code fields}, and expects the next messages to be {@code expectedReplies}. */
  public void exchange(String fields, String... expectedReplies) throws Exception {
    send(fields);
    for (String expectedFields : expectedReplies) {
      expect(expectedFields);
    }
  }

  public void assertDisconnected() {
    assertThatThrownBy(this::readMessage)
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(SocketTimeoutException.class);
  }

  @Override
  public void close() {
    CloseHelper.quietClose(tcpSocket);
  }

  /** Returns the next message of any type, without regard to its sequence number. */
  public Message readMessage() throws Exception {
    Message message = Objects.requireNonNull(MessageReader.readMessage(input), "garbled message");
    (allowsUserDefinedFields ? FixMessages.LENIENT_DICTIONARY : FixMessages.DICTIONARY)
        .validate(message);
    return message;
  }

  /** Adds the gateway's last log lines to the exception, because the cluster deletes its log. */
  private Message readLogonReply() throws Exception {
    try {
      return readMessage();
    } catch (EOFException | SocketException exception) {
      Path logFile = directory.resolveSibling(directory.getFileName() + ".log");
      List<String> lines = Files.exists(logFile) ? Files.readAllLines(logFile) : List.of();
      throw new EOFException(
          "%s; the gateway's log ends with %s"
              .formatted(exception, lines.subList(Math.max(0, lines.size() - 3), lines.size())));
    }
  }

  private int storeMessage(Message message) throws Exception {
    int number = Integer.parseInt(getValue(message, 34));
    if (number < expectedNumber && !getType(message).equals("A")) {
      assertFields(message, "43=Y");
    }
    receivedMessages.put(number, message);
    if (getType(message).equals("2")) {
      resendMessages(Integer.parseInt(getValue(message, 7)));
    }
    return number;
  }

  private void resendMessages(int firstNumber) throws Exception {
    for (int number = firstNumber; number <= sentMessages.size(); number++) {
      Message message = sentMessages.get(number - 1);
      if (message.isAdmin()) {
        message =
            createMessage("35=4 123=Y 49=FIRM%d 34=%d 36=%d".formatted(firm, number, number + 1));
      }
      message.getHeader().setBoolean(43, true);
      message.getHeader().setString(122, getValue(message, 52));
      writeText(message.toString());
    }
  }
}
