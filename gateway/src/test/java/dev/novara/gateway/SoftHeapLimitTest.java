package dev.novara.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.novara.cluster.launch.JvmRole;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SoftHeapLimitTest {
  /** Prints the limit in MiB, in a JVM with the gateway's options. */
  public static void main(String[] arguments) {
    SoftHeapLimit.applyLimit();
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    System.out.print(Long.parseLong(diagnostics.getVMOption("SoftMaxHeapSize").getValue()) >> 20);
  }

  @ParameterizedTest
  @CsvSource({
    "-XX:MaxRAM=2g,512,1024",
    "-XX:MaxRAM=16g,2048,2048",
    "-XX:MaxRAM=16g -XX:SoftMaxHeapSize=3g,3072,3072"
  })
  void theGatewaysOptionsSuitAnyMemorySize(String options, int minMebibytes, int maxMebibytes)
      throws Exception {
    Path optionFile = JvmRole.getInstallationDirectory().resolve("conf/jvm/gateway.options");
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin/java").toString(),
            "-XX:CompileCommand=quiet",
            "@" + optionFile,
            "-cp",
            System.getProperty("java.class.path"),
            getClass().getName());
    builder.environment().put("JDK_JAVA_OPTIONS", options);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(Integer.parseInt(output)).isBetween(minMebibytes, maxMebibytes);
  }
}
