package dev.novara.cluster.launch;

import dev.novara.cluster.command.EnumNames;
import dev.novara.protocol.NovaraException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Selects a file of JVM options in {@code conf/jvm}, as {@code bin/novara} does. */
public enum JvmRole {
  SEQUENCER,
  GUARD,
  REPLICA,
  GATEWAY,
  GENERATOR,
  TOOL;

  private static final String INSTALLATION_PROPERTY = "novara.home";
  private static final String MAIN_CLASS = "dev.novara.cli.Main";

  /** Returns the root of the checkout or of the unpacked distribution. */
  public static Path getInstallationDirectory() {
    String installationDirectory = System.getProperty(INSTALLATION_PROPERTY);
    if (installationDirectory == null) {
      throw new NovaraException(
          "system property " + INSTALLATION_PROPERTY + " is not set; use bin/novara");
    }
    return Path.of(installationDirectory);
  }

  /** Returns the command line that runs {@code novara arguments} on this JVM and class path. */
  public List<String> createCommand(List<String> extraJvmOptions, List<String> arguments) {
    return createCommand(extraJvmOptions, System.getProperty("java.class.path"), arguments);
  }

  /** Returns the command line of this role's server, without the jars of other commands. */
  List<String> createServerCommand(List<String> options) {
    String property = this == GATEWAY ? "novara.gateway.class.path" : "novara.server.class.path";
    String classPath = System.getProperty(property, System.getProperty("java.class.path"));
    List<String> arguments = new ArrayList<>(List.of(EnumNames.toLowerCase(this)));
    arguments.addAll(options);
    String cache = System.getProperty("novara.sequencer.cache", "");
    boolean hasCache = this == SEQUENCER && !cache.isEmpty();
    return createCommand(
        hasCache ? List.of("-XX:AOTCache=" + cache) : List.of(), classPath, arguments);
  }

  private List<String> createCommand(
      List<String> extraJvmOptions, String classPath, List<String> arguments) {
    Path optionsDirectory = getInstallationDirectory().resolve("conf/jvm");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + optionsDirectory.resolve("common.options"));
    command.add("@" + optionsDirectory.resolve(EnumNames.toLowerCase(this) + ".options"));
    command.addAll(extraJvmOptions);
    Arrays.stream(System.getenv().getOrDefault("NOVARA_JAVA_OPTS", "").split("\\s+", -1))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.add("-D" + INSTALLATION_PROPERTY + "=" + getInstallationDirectory());
    command.addAll(List.of("-cp", classPath, MAIN_CLASS));
    command.addAll(arguments);
    return command;
  }
}
