package dev.novara.client.remote;

import dev.novara.client.RemoteConfig;
import dev.novara.client.feed.FeedException;
import dev.novara.client.remote.GatewayConnection.LogoutException;
import dev.novara.client.remote.codec.LoggedOnDecoder;
import dev.novara.client.remote.codec.LogonEncoder;
import dev.novara.client.remote.codec.LogoutDecoder;
import dev.novara.client.remote.codec.OpenOrderDecoder;
import dev.novara.client.remote.codec.OrderQueryEncoder;
import dev.novara.client.remote.codec.OrderQueryEndDecoder;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.OpenOrders;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;
import org.agrona.CloseHelper;

/** Makes connections on other threads, so that no lookup or handshake delays the polling one. */
public final class GatewayConnector {
  private static final long TIMEOUT_SECONDS = 10;
  private static final long QUERY_DELAY_MILLIS = 250;

  private interface Exchange<T> {
    T run(SocketChannel socket, GatewayConnection connection) throws IOException;
  }

  private final RemoteConfig config;
  private final TrustFile trustFile;
  private final List<UncachedResolver> resolvers;
  private int queryGatewayIndex;

  public GatewayConnector(RemoteConfig config) {
    this.config = config;
    resolvers =
        config.gateways().stream()
            .map(address -> new UncachedResolver(address.getHostString()))
            .toList();
    trustFile = new TrustFile(config.certificateFile());
  }

  /** Logs on to a gateway. The connection does not block, and a failure is an IOException. */
  public CompletableFuture<GatewayConnection> connect(int gatewayIndex) {
    return startExchange(
        gatewayIndex,
        (socket, connection) -> {
          socket.configureBlocking(false);
          return connection;
        });
  }

  /**
   * Blocks until a gateway has returned a page of the firm's open orders. It starts at the gateway
   * that answered last, and also asks the next one after a failure or {@link #QUERY_DELAY_MILLIS}.
   *
   * @throws FeedException as for an outage, if every gateway has failed
   */
  public OpenOrders queryOrders(long afterOrderId, long minStep) {
    record Answer(int gatewayIndex, OpenOrders orders) {}
    var answer = new CompletableFuture<Answer>();
    List<CompletableFuture<?>> queries = new ArrayList<>();
    while (queries.size() < config.gateways().size() && !answer.isDone()) {
      int index = (queryGatewayIndex + queries.size()) % config.gateways().size();
      queries.add(
          startOrderQuery(index, afterOrderId, minStep)
              .thenAccept(orders -> answer.complete(new Answer(index, orders))));
      CompletableFuture.anyOf(answer, queries.getLast())
          .handle((_, _) -> true)
          .completeOnTimeout(false, QUERY_DELAY_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    }
    try {
      CompletableFuture.anyOf(
              answer, CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new)))
          .join();
    } catch (CompletionException exception) {
      if (!answer.isDone()) {
        throw new FeedException("cannot query the open orders: " + exception.getCause(), true);
      }
    }
    queryGatewayIndex = answer.join().gatewayIndex();
    return answer.join().orders();
  }

  private CompletableFuture<OpenOrders> startOrderQuery(
      int gatewayIndex, long afterOrderId, long minStep) {
    return startExchange(
        gatewayIndex,
        (_, connection) -> {
          try (connection) {
            connection
                .writer()
                .append(new OrderQueryEncoder())
                .afterOrderId(afterOrderId)
                .minStep(minStep);
            connection.writer().writeTo(connection.stream());
            return readOrders(connection.stream(), connection.reader());
          }
        });
  }

  private <T> CompletableFuture<T> startExchange(int gatewayIndex, Exchange<T> exchange) {
    var result = new CompletableFuture<T>();
    Thread.ofVirtual()
        .name("novara-gateway-connect")
        .start(
            () -> {
              try {
                runExchange(gatewayIndex, exchange, result);
              } catch (ClosedChannelException _) {
                result.completeExceptionally(
                    new SocketTimeoutException("no answer within " + TIMEOUT_SECONDS + " s"));
              } catch (IOException | RuntimeException exception) {
                result.completeExceptionally(exception);
              }
            });
    return result;
  }

  private <T> void runExchange(int gatewayIndex, Exchange<T> exchange, CompletableFuture<T> result)
      throws IOException {
    InetSocketAddress address = config.gateways().get(gatewayIndex);
    SocketChannel socket = SocketChannel.open();
    var success = new CompletableFuture<Boolean>();
    var unused =
        success
            .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .thenAccept(isSuccess -> CloseHelper.quietClose(isSuccess ? null : socket));
    try {
      // A name can have another address by now.
      socket.connect(
          new InetSocketAddress(resolvers.get(gatewayIndex).resolveHost(), address.getPort()));
      SSLEngine engine = createEngine(trustFile.reloadContext(), address);
      T value = exchange.run(socket, logOn(TlsStream.runHandshake(socket, engine)));
      success.complete(result.complete(value));
    } finally {
      success.complete(false);
    }
  }

  private GatewayConnection logOn(ByteStream stream) throws IOException {
    var reader = new MessageReader();
    var writer = new MessageWriter();
    writer.append(new LogonEncoder()).firm(config.firm()).password(config.password());
    writer.writeTo(stream);
    waitForAnswer(stream, reader);
    LoggedOnDecoder answer = reader.decode(new LoggedOnDecoder());
    reader.consumeMessage();
    return new GatewayConnection(
        stream, reader, writer, answer.clusterId(), answer.finalityBoundNanos());
  }

  private static OpenOrders readOrders(ByteStream stream, MessageReader reader) throws IOException {
    List<OpenOrders.Order> orders = new ArrayList<>();
    var order = new OpenOrderDecoder();
    while (waitForAnswer(stream, reader) == OpenOrderDecoder.TEMPLATE_ID) {
      reader.decode(order);
      orders.add(
          new OpenOrders.Order(
              order.clientOrderId(), order.side(), order.price(), order.quantity()));
      reader.consumeMessage();
    }
    OrderQueryEndDecoder end = reader.decode(new OrderQueryEndDecoder());
    return new OpenOrders(
        end.step(), end.lastOrderId(), MessageReader.isSet(end.hasMoreRaw()), orders);
  }

  private static int waitForAnswer(ByteStream stream, MessageReader reader) throws IOException {
    if (reader.waitForMessage(stream) == LogoutDecoder.TEMPLATE_ID) {
      throw LogoutException.decode(reader);
    }
    return reader.getTemplateId();
  }

  /** Returns a client's engine that checks the name of {@code address}. */
  public static SSLEngine createEngine(SSLContext tlsContext, InetSocketAddress address) {
    SSLEngine engine = tlsContext.createSSLEngine(address.getHostString(), address.getPort());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  /** Returns a context that trusts only the certificates in {@code certificateFile}. */
  public static SSLContext createContext(Path certificateFile) {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      var keyStore = KeyStore.getInstance("PKCS12");
      keyStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        keyStore.setCertificateEntry("certificate" + keyStore.size(), certificate);
      }
      if (keyStore.size() == 0) {
        throw new NovaraException(certificateFile + " holds no certificate");
      }
      var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      managers.init(keyStore);
      var context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      return context;
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read " + certificateFile, exception);
    } catch (GeneralSecurityException exception) {
      throw new NovaraException(
          "cannot use " + certificateFile + ": " + exception.getMessage(), exception);
    }
  }
}
