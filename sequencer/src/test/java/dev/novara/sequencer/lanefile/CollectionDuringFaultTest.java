package dev.novara.sequencer.lanefile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.runtime.AddressRange;
import dev.novara.protocol.runtime.BusErrors;
import dev.novara.protocol.runtime.DetachableMapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A child process acts as a sequencer with no other sequencer on its host. */
final class CollectionDuringFaultTest {
  private static final int FILE_BYTES = 4096;

  @TempDir private Path directory;

  @Test
  @ExpectedToFail(
      value = "a faulting thread reaches no safepoint",
      withExceptions = AssertionError.class)
  void aRepairEndsAFaultAfterACollectionHasStarted() throws Exception {
    assertThat(runChild()).contains("faulting", "repaired");
  }

  private String runChild() throws IOException, InterruptedException {
    Path outputPath = directory.resolve("output");
    new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:+SafepointTimeout",
            "-XX:SafepointTimeoutDelay=1000",
            "-XX:+AbortVMOnSafepointTimeout",
            "-XX:-CreateCoredumpOnCrash",
            "-cp",
            System.getProperty("java.class.path"),
            Child.class.getName())
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(outputPath.toFile())
        .start()
        .waitFor();
    return Files.readString(outputPath);
  }

  static final class Child {
    public static void main(String[] arguments) throws Exception {
      Path path = Files.write(Path.of("requests"), new byte[FILE_BYTES]);
      var mapping =
          new DetachableMapping(
              path, new AddressRange(1, FILE_BYTES).getPartAddress(0), FILE_BYTES);
      mapping.attachFile();
      // Linking a call can need a safepoint or a handshake, so each runs once before the fault.
      mapping.repairFile();
      BusErrors.consumeSignal();
      BusErrors.retryFaultingAccesses();
      Files.write(path, new byte[0]);
      Thread round =
          Thread.ofPlatform().start(() -> SharedMemory.DIRECT.getLong(mapping.getAddress()));
      while (!BusErrors.consumeSignal()) {
        Thread.sleep(1);
      }
      System.out.println("faulting");
      System.gc();
      mapping.repairFile();
      round.join();
      System.out.println("repaired");
    }
  }
}
