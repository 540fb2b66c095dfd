package dev.novara.sequencer.lanefile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.file.AddressRange;
import dev.novara.platform.file.BusErrors;
import dev.novara.platform.file.DetachableMapping;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.lane.SharedMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A child process acts as a sequencer with no other sequencer on its host. */
final class CollectionDuringFaultTest {
  private static final int FILE_BYTES = 4096;

  @TempDir private Path directory;

  @Test
  @ExpectedToFail(
      value = "a faulting thread reaches no safepoint",
      failure = "Timed out while spinning to reach a safepoint")
  void aRepairEndsAFaultAfterACollectionHasStarted() throws Exception {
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
            Child.class.getName(),
            mode)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(outputPath.toFile())
        .start()
        .waitFor();
    return Files.readString(outputPath);
  }

  static final class Child {
    public static void main(String[] arguments) throws Exception {
      boolean isCollecting = arguments[0].equals("collect");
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
