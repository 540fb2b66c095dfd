package dev.novara.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a listener in a child process that has used up its file descriptors. */
public class DescriptorExhaustionTest {
  private static final long POLL_TIMEOUT_NANOS = 50_000_000;
  private static final long EXHAUSTION_NANOS = 500_000_000;

  @Test
  @Timeout(120)
  void listenerWaitsAndThenAcceptsThePendingConnection(@TempDir Path directory) throws Exception {
    KeyDirectory.create(directory, 1, 1);
    Process child =
        new ProcessBuilder(
                "prlimit",
                "--nofile=256",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                DescriptorExhaustionTest.class.getName(),
                directory.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(child.waitFor()).isZero();
      // Polls that wait make 10, and each retry adds one. Polls that spin make thousands.
      assertThat(Integer.parseInt(output.strip())).isLessThan(50);
    } finally {
      child.destroyForcibly();
    }
  }

  /** Prints the count of polls without a free descriptor, and exits once it has accepted. */
  public static void main(String[] arguments) {
    Principal self = Principal.ofReplica(0);
    Credentials credentials = KeyDirectory.open(Path.of(arguments[0])).loadCredentials(self);
    var handler = new RecordingHandler();
    try (var network = new TcpNetwork(credentials, TcpSettings.REPLICATION)) {
      network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      network.connect(network.getListenAddress(), self);
      List<FileInputStream> files = useAllDescriptors();
      int pollCount = 0;
      for (long startNanos = System.nanoTime();
          System.nanoTime() - startNanos < EXHAUSTION_NANOS;
          pollCount++) {
        network.poll(handler, POLL_TIMEOUT_NANOS);
      }
      CloseHelper.closeAll(files);
      while (handler.connected.size() < 2 && handler.closed.isEmpty()) {
        network.poll(handler, POLL_TIMEOUT_NANOS);
      }
      assertThat(handler.closed).isEmpty();
      System.out.println(pollCount);
    }
  }

  private static List<FileInputStream> useAllDescriptors() {
    List<FileInputStream> files = new ArrayList<>();
    try {
      while (true) {
        files.add(new FileInputStream("/dev/null"));
      }
    } catch (IOException _) {
      return files;
    }
  }
}
