package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.RemoteConfig;
import dev.novara.client.remote.GatewayConnector;
import dev.novara.gateway.transport.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MovedGatewayNameTest {
  @Test
  void nextConnectionUsesTheNewAddressOfAName(@TempDir Path directory) throws Exception {
    Path services = Files.createDirectories(directory.resolve("META-INF/services"));
    Files.writeString(
        services.resolve(InetAddressResolverProvider.class.getName()), NameService.class.getName());

    assertThat(runClient(directory, "-Dhosts=" + directory.resolve("hosts")))
        .isEqualTo("connected to 127.0.0.1 connected to 127.0.0.2");
  }

  @Test
  void aCaseSensitiveResolverGivesTheNewAddress(@TempDir Path directory) throws Exception {
    assertThat(runClient(directory, "-Djdk.net.hosts.file=" + directory.resolve("hosts")))
        .isEqualTo("connected to 127.0.0.1 connected to 127.0.0.2");
  }

  private static String runClient(Path directory, String option) throws Exception {
    TlsFiles.loadContext(directory, "gateway.example");
    Process client =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                option,
                "-cp",
                System.getProperty("java.class.path") + ":" + directory,
                Client.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();

    String output =
        client
            .inputReader()
            .lines()
            .filter(line -> line.startsWith("connected to "))
            .collect(Collectors.joining(" "));
    assertThat(client.waitFor()).isZero();
    return output;
  }

  /** Reads one line of a hosts file, and ignores case, as DNS and {@code /etc/hosts} do. */
  public static final class NameService extends InetAddressResolverProvider
      implements InetAddressResolver {
    @Override
    public InetAddressResolver get(Configuration configuration) {
      return this;
    }

    @Override
    public String name() {
      return "test";
    }

    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
        throws UnknownHostException {
      try {
        String[] fields =
            Files.readString(Path.of(System.getProperty("hosts"))).strip().split(" ", 2);
        if (fields[1].equalsIgnoreCase(host)) {
          return Stream.of(InetAddress.ofLiteral(fields[0]));
        }
      } catch (IOException _) {
        // The JVM can look up the local host before the file exists.
      }
      throw new UnknownHostException(host);
    }

    @Override
    public String lookupByAddress(byte[] address) throws UnknownHostException {
      throw new UnknownHostException();
    }
  }

  /** It has a JVM of its own, because a JVM chooses its resolver once. */
  static final class Client {
    private Client() {}

    public static void main(String[] arguments) throws IOException {
      Path directory = Path.of(arguments[0]);
      try (var server = new ServerSocket(0)) {
        server.setSoTimeout(60_000);
        var address = InetSocketAddress.createUnresolved("gateway.example", server.getLocalPort());
        var connector =
            new GatewayConnector(
                new RemoteConfig(List.of(address), directory.resolve("tls.crt"), 1, "password"));
        for (String host : List.of("127.0.0.1", "127.0.0.2")) {
          Files.writeString(directory.resolve("hosts"), host + " gateway.example\n");
          var unused = connector.connect(0);
          try (Socket socket = server.accept()) {
            System.out.println("connected to " + socket.getLocalAddress().getHostAddress());
          }
        }
      }
    }
  }
}
