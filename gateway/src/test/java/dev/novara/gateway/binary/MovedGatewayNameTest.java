package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.RemoteConfig;
import dev.novara.client.remote.GatewayConnector;
import dev.novara.gateway.transport.TlsFiles;
import dev.novara.protocol.ExpectedToFail;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MovedGatewayNameTest {
  @Test
  @ExpectedToFail(
      value = "InetAddress caches an answer for 30 s",
      failure = "but was: .*connected to 127.0.0.1 connected to 127.0.0.1")
  void nextConnectionUsesTheNewAddressOfAName(@TempDir Path directory) throws Exception {
    TlsFiles.loadContext(directory, "gateway.example");
    Process client =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                Client.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(
            client
                .inputReader()
                .lines()
                .filter(line -> line.startsWith("connected to "))
                .collect(Collectors.joining(" ")))
        .isEqualTo("connected to 127.0.0.1 connected to 127.0.0.2");
    assertThat(client.waitFor()).isZero();
  }

  /** It has a JVM of its own, because the hosts file is a system property. */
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
