package dev.novara.sequencer.lanefile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.file.AddressRange;
import dev.novara.platform.file.BusErrors;
import dev.novara.platform.file.DetachableMapping;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A child process acts as a sequencer with no other sequencer on its host. */
final class CollectionDuringFaultTest {
  private static final int FILE_BYTES = 4096;

  @TempDir private Path directory;

  /** The child repairs the file only after its collection, which needs the end of the fault. */
  @Test
  void aGuardEndsAFaultAfterACollectionHasStarted() throws Exception {
    Path lanes = directory.resolve("lanes");
    LaneDirectory.prepare(
        lanes, new LaneSettings(new VenueSettings(1, 1, 16), 1, 5_000, 10_000_000));
    try (LaneDirectory guardLanes = LaneDirectory.openAsResponder(lanes)) {
      var resizer = new LaneFileResizer(lanes, guardLanes.getControl());
      Process child =
          startChild("collect", LaneDirectory.getLanePath(lanes, 0, "requests"), 120_000);
      while (!child.waitFor(Duration.ofMillis(10))) {
        if (readOutput().contains("faulting")) {
          resizer.doWork();
        }
      }
    }

    assertThat(readOutput()).contains("faulting", "repaired");
  }

  @Test
  @ExpectedToFail(
      value = "a faulting thread reaches no safepoint",
      failure = "Timed out while spinning to reach a safepoint")
  void aRepairWithoutAGuardEndsAFaultAfterACollectionHasStarted() throws Exception {
    assertThat(runChild("collect")).contains("faulting", "repaired");
  }

  @Test
  @ExpectedToFail(
      value = "the faulting access is repeated until another thread has repaired the file",
      failure = "faulting repaired . not to contain: .faulting")
  void aRoundPassesATruncatedLaneBeforeItsRepair() throws Exception {
    String output = runChild("observe");
    if (!output.contains("repaired")) {
      throw new IllegalStateException(output);
    }

    assertThat(output).doesNotContain("faulting");
  }

  private String runChild(String mode) throws IOException, InterruptedException {
    startChild(mode, directory.resolve("requests"), 1000).waitFor();
    return readOutput();
  }

  private String readOutput() throws IOException {
    return Files.readString(directory.resolve("output"));
  }

  private Process startChild(String mode, Path file, int safepointTimeoutMillis)
      throws IOException {
    return new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:+SafepointTimeout",
            "-XX:SafepointTimeoutDelay=" + safepointTimeoutMillis,
            "-XX:+AbortVMOnSafepointTimeout",
            "-XX:-CreateCoredumpOnCrash",
            "-cp",
            System.getProperty("java.class.path"),
            Child.class.getName(),
            mode,
            file.toString())
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("output").toFile())
        .start();
  }

  static final class Child {
    public static void main(String[] arguments) throws Exception {
      boolean isCollecting = arguments[0].equals("collect");
      Path path = Files.write(Path.of(arguments[1]), new byte[FILE_BYTES]);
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
      // One fault would not show that the thread waits.
      for (int faultCount = 0; faultCount < 2 && round.isAlive(); Thread.sleep(1)) {
        faultCount += BusErrors.consumeSignal() ? 1 : 0;
      }
      System.out.println(round.isAlive() ? "faulting" : "passed");
      if (isCollecting) {
        System.gc();
      }
      mapping.repairFile();
      round.join();
      System.out.println("repaired");
    }
  }
}
