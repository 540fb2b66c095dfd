package dev.novara.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.CommandResult;
import dev.novara.cli.Main;
import dev.novara.cluster.launch.JvmRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a copy of {@code bin/novara} against a mock {@code mvn} and a mock {@code java}. */
class LauncherScriptTest {
  @TempDir private Path directory;
  private Path installationDirectory;

  @BeforeEach
  void createCheckout() throws IOException {
    installationDirectory = directory.toRealPath().resolve("my checkout");
    for (String name : List.of("bin/novara", "bin/find-jdk.sh")) {
      writeFile(
          installationDirectory.resolve(name),
          Files.readString(JvmRole.getInstallationDirectory().resolve(name)));
    }
    for (String name :
        List.of(
            "pom.xml",
            ".mvn/jvm.config",
            "cli/pom.xml",
            "cli/src/main/A.java",
            "distribution/src/assembly/a.xml")) {
      writeFile(installationDirectory.resolve(name), "");
    }
    writeFile(directory.resolve("jdk/release"), "JAVA_VERSION=\"25.0.1\"\n");
    writeFile(directory.resolve("jdk/bin/javac"), "");
    writeFile(directory.resolve("jdk/bin/java"), "#!/bin/sh\nprintf '%s\\n' \"$@\"\n");
    writeFile(
        directory.resolve("tools/mvn"),
        """
        #!/bin/sh
        echo build >>../builds.txt
        grep -q broken cli/src/main/A.java && echo 'compilation error' && exit 1
        sleep 0.2
        mkdir -p distribution/target/distribution/novara-1/lib
        """);
    Files.createSymbolicLink(
        directory.resolve("link"), installationDirectory.resolve("bin/novara"));
  }

  @Test
  void buildsOnceForConcurrentCallsAndAgainAfterAChange() throws IOException {
    try (var executor = Executors.newCachedThreadPool()) {
      var calls =
          Stream.generate(() -> CompletableFuture.supplyAsync(() -> runScript("status"), executor))
              .limit(4)
              .toList();
      calls.forEach(call -> call.join().assertSuccess());
    }
    assertThat(directory.resolve("builds.txt")).content().hasLineCount(1);

    writeFile(installationDirectory.resolve("cli/src/main/A.java"), "changed");
    runScript("status").assertSuccess();
    assertThat(directory.resolve("builds.txt")).content().hasLineCount(2);
  }

  @Test
  void aFailedBuildShowsItsOutputAndRunsNoOlderBuild() throws IOException {
    runScript("status").assertSuccess();
    writeFile(installationDirectory.resolve("cli/src/main/A.java"), "broken");

    CommandResult result = runScript("status");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output()).isEmpty();
    assertThat(result.errorOutput()).contains("compilation error");
  }

  @Test
  void aDistributionRunsItsJarsWithTheOptionsOfTheRole() throws IOException {
    Files.delete(installationDirectory.resolve("pom.xml"));

    assertThat(runScript("guard", "two words").assertSuccess().lines())
        .containsExactly(
            "@" + installationDirectory + "/conf/jvm/common.options",
            "@" + installationDirectory + "/conf/jvm/guard.options",
            "-Da=1",
            "-Xlog:gc*",
            "-Dnovara.home=" + installationDirectory,
            "-Dnovara.server.class.path=" + installationDirectory + "/lib/*",
            "-Dnovara.gateway.class.path="
                + installationDirectory
                + "/lib/*:"
                + installationDirectory
                + "/lib/gateway/*",
            "-cp",
            installationDirectory + "/lib/*",
            Main.class.getName(),
            "guard",
            "two words");
    assertThat(directory.resolve("builds.txt")).doesNotExist();
  }

  @Test
  void refusesADistributionThatWasUnpackedOntoAnother() throws IOException {
    Files.delete(installationDirectory.resolve("pom.xml"));
    writeFile(installationDirectory.resolve("lib/novara-cli-0.5.0.jar"), "");
    writeFile(installationDirectory.resolve("lib/novara-client-0.5.0.jar"), "");
    runScript("status").assertSuccess();

    writeFile(installationDirectory.resolve("lib/novara-cli-0.4.0.jar"), "");

    runScript("status").assertUserError("several releases", "empty directory");
  }

  @Test
  void aDamagedCacheIsRebuiltBeforeTheSequencerUsesIt() throws IOException {
    createUnpackedInstallation("a.jar");
    writeFile(
        directory.resolve("jdk/bin/java"),
        """
        #!/bin/sh
        for option; do
          case $option in
            -XX:AOTCacheOutput=*) echo intact >"${option#*=}"; echo training >>trainings.txt ;;
            -XX:AOTCache=*) echo "${option#*=}" ;;
          esac
        done
        """);
    Path cache = Path.of(runScript("sequencer").assertSuccess().strip());
    runScript("sequencer").assertSuccess();
    assertThat(directory.resolve("trainings.txt")).content().hasLineCount(1);

    Files.writeString(cache, "in\0\0ct\n");

    assertThat(Path.of(runScript("sequencer").assertSuccess().strip())).hasContent("intact");
    assertThat(directory.resolve("trainings.txt")).content().hasLineCount(2);
  }

  @Test
  void theCacheIsTrainedAndUsedWithOneSortedClassPath() throws IOException {
    createUnpackedInstallation("b.jar", "a.jar", "C.jar");
    writeFile(
        directory.resolve("jdk/bin/java"),
        """
        #!/bin/sh
        for option; do
          case $option in
            -XX:AOTCacheOutput=*) echo intact >"${option#*=}" ;;
            -Dnovara.server.class.path=*) echo "${option#*=}" >>class-paths.txt ;;
          esac
          [ "$previous" != -cp ] || echo "$option" >>class-paths.txt
          previous=$option
        done
        """);

    runScript("sequencer").assertSuccess();

    assertThat(Files.readAllLines(directory.resolve("class-paths.txt")))
        .hasSize(3)
        .containsOnly(
            "%1$s/lib/C.jar:%1$s/lib/a.jar:%1$s/lib/b.jar".formatted(installationDirectory));
  }

  /** The JVM takes the encoding of paths from the locale. */
  @Test
  void runsJavaInAUtf8LocaleWhateverTheCallerHas() throws IOException {
    writeFile(directory.resolve("jdk/bin/java"), "#!/bin/sh\nlocale charmap\n");

    assertThat(runScript("status").assertSuccess()).isEqualTo("UTF-8\n");
  }

  @Test
  void saysHowToGetAJdk() throws IOException {
    Path script = installationDirectory.resolve("bin/find-jdk.sh");
    writeFile(
        script,
        Files.readString(script).replace("minimum_jdk_version=25", "minimum_jdk_version=999"));

    runScript("demo").assertUserError("no JDK 999", "https://adoptium.net", "JAVA_HOME");
  }

  private void createUnpackedInstallation(String... jarNames) throws IOException {
    Files.delete(installationDirectory.resolve("pom.xml"));
    for (String name : jarNames) {
      writeFile(installationDirectory.resolve("lib").resolve(name), "");
    }
    for (String name :
        List.of("conf/jvm/common.options", "conf/jvm/sequencer.options", "../jdk/lib/modules")) {
      writeFile(installationDirectory.resolve(name), "");
    }
  }

  private CommandResult runScript(String... arguments) {
    var builder =
        new ProcessBuilder(Stream.concat(Stream.of("./link"), Stream.of(arguments)).toList());
    builder.environment().put("JAVA_HOME", directory.resolve("jdk").toString());
    builder.environment().put("LC_ALL", "POSIX");
    builder.environment().put("NOVARA_JAVA_OPTS", "-Da=1  -Xlog:gc*");
    builder.environment().put("PATH", directory.resolve("tools") + ":" + System.getenv("PATH"));
    return CommandResult.runProcess(builder.directory(directory.toFile()));
  }

  private static void writeFile(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.setPosixFilePermissions(
        Files.writeString(file, text), PosixFilePermissions.fromString("rwx------"));
  }
}
