package dev.novara.cli;

import dev.novara.cli.access.FirmCommand;
import dev.novara.cli.access.KeyCommand;
import dev.novara.cli.access.LaneCommand;
import dev.novara.cli.control.CloseCommand;
import dev.novara.cli.control.ControlsCommand;
import dev.novara.cli.control.HaltCommand;
import dev.novara.cli.control.ResumeCommand;
import dev.novara.cli.control.SetLimitsCommand;
import dev.novara.cli.doctor.DoctorCommand;
import dev.novara.cli.members.MemberCommand;
import dev.novara.cli.records.BackupCommand;
import dev.novara.cli.records.CertificateCommand;
import dev.novara.cli.records.ExportCommand;
import dev.novara.cli.records.InspectCommand;
import dev.novara.cli.records.PruneCommand;
import dev.novara.cli.records.RestoreCommand;
import dev.novara.cli.records.SnapshotCommand;
import dev.novara.cli.records.TailCommand;
import dev.novara.cli.records.TradesCommand;
import dev.novara.cli.records.VerifyCommand;
import dev.novara.cli.replay.ReplayCommand;
import dev.novara.cli.servers.ClusterCommand;
import dev.novara.cli.servers.FormatCommand;
import dev.novara.cli.servers.GuardCommand;
import dev.novara.cli.servers.HandoverCommand;
import dev.novara.cli.servers.InitCommand;
import dev.novara.cli.servers.TrainCommand;
import dev.novara.cli.servers.UpgradeCommand;
import dev.novara.cli.status.MetricsCommand;
import dev.novara.cli.status.StatusCommand;
import dev.novara.cli.trading.BookCommand;
import dev.novara.cli.trading.OrderCommand;
import dev.novara.cli.trading.OrdersCommand;
import dev.novara.cluster.command.ExtensionCommand;
import dev.novara.cluster.command.ReplicaCommand;
import dev.novara.cluster.command.SequencerCommand;
import dev.novara.cluster.command.ServeCommand;
import dev.novara.cluster.config.UserPaths;
import dev.novara.platform.log.LogLineFormatter;
import dev.novara.platform.log.StandardError;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.logging.LogManager;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of every command. Results go to standard output, progress to standard error. */
@Command(
    name = "novara",
    description = "A replicated order sequencer.",
    mixinStandardHelpOptions = true,
    version = "novara 0.7.0",
    scope = ScopeType.INHERIT)
public final class Main {
  /** The exit code for invalid arguments and other failures that the user can correct. */
  public static final int EXIT_USER_ERROR = 2;

  private static final List<Class<?>> COMMANDS =
      List.of(
          InitCommand.class,
          ClusterCommand.class,
          FormatCommand.class,
          ReplicaCommand.class,
          SequencerCommand.class,
          TrainCommand.class,
          GuardCommand.class,
          HandoverCommand.class,
          UpgradeCommand.class,
          MemberCommand.class,
          HaltCommand.class,
          CloseCommand.class,
          ResumeCommand.class,
          FirmCommand.class,
          KeyCommand.class,
          LaneCommand.class,
          SetLimitsCommand.class,
          ControlsCommand.class,
          StatusCommand.class,
          MetricsCommand.class,
          DoctorCommand.class,
          OrderCommand.class,
          ReplayCommand.class,
          BookCommand.class,
          TailCommand.class,
          OrdersCommand.class,
          CertificateCommand.class,
          VerifyCommand.class,
          TradesCommand.class,
          SnapshotCommand.class,
          PruneCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          InspectCommand.class,
          ExportCommand.class);

  private Main() {}

  /**
   * Selects the format, and keeps its handlers during shutdown, so that an orderly stop is logged.
   */
  public static final class PersistentLogManager extends LogManager {
    @Override
    public void reset() {}

    @Override
    public @Nullable String getProperty(String name) {
      return name.equals("java.util.logging.ConsoleHandler.formatter")
          ? LogLineFormatter.class.getName()
          : super.getProperty(name);
    }
  }

  public static void main(String[] arguments) {
    System.setProperty("java.util.logging.manager", PersistentLogManager.class.getName());
    List<Class<?>> commands = selectCommands(arguments);
    if (commands.stream().allMatch(Main::isServer)) {
      StandardError.installAsyncStream();
    }
    int exitCode = createCommandLine(commands).execute(arguments);
    // A PrintStream reports a full disk or a closed pipe only as an error flag.
    if (exitCode != EXIT_USER_ERROR && System.out.checkError()) {
      if (!isOutputAPipe()) {
        System.err.println("novara: cannot write to standard output, so the output is incomplete");
      }
      exitCode = EXIT_USER_ERROR;
    }
    StandardError.drainBeforeExit();
    System.exit(exitCode);
  }

  private static boolean isServer(Class<?> command) {
    return ServeCommand.class.isAssignableFrom(command) || command == MetricsCommand.class;
  }

  /** A write to a pipe fails only if its reader has ended, as {@code head} does on purpose. */
  private static boolean isOutputAPipe() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString().startsWith("pipe:");
    } catch (IOException _) {
      return false;
    }
  }

  public static CommandLine createCommandLine() {
    return createCommandLine(listCommands());
  }

  private static List<Class<?>> listCommands() {
    List<Class<?>> commands = new ArrayList<>(COMMANDS);
    ServiceLoader.load(ExtensionCommand.class).stream()
        .forEach(provider -> commands.add(provider.type()));
    commands.add(CommandLine.HelpCommand.class);
    return commands;
  }

  /** Picocli inspects every command that it is given, which slows the start of each process. */
  private static List<Class<?>> selectCommands(String[] arguments) {
    List<Class<?>> commands = listCommands();
    List<Class<?>> matches =
        commands.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    return matches.isEmpty() || matches.contains(CommandLine.HelpCommand.class)
        ? commands
        : matches;
  }

  private static CommandLine createCommandLine(List<Class<?>> commands) {
    var commandLine = new CommandLine(new Main());
    commands.forEach(commandLine::addSubcommand);
    return commandLine
        .registerConverter(Path.class, Main::parsePath)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(Main::reportInvalidArguments)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  private static Path parsePath(String text) {
    try {
      return UserPaths.parsePath("the path", text);
    } catch (NovaraException exception) {
      throw new CommandLine.TypeConversionException(exception.getMessage());
    }
  }

  private static int reportInvalidArguments(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    // picocli wraps the exception of an option's setter in a message that names the method.
    String message =
        exception.getCause() instanceof NovaraException cause
            ? cause.getMessage()
            : exception.getMessage();
    command.getErr().println("novara: " + message + " (see '" + name + " --help')");
    return EXIT_USER_ERROR;
  }

  private static int reportFailure(Exception exception, CommandLine command, ParseResult result)
      throws Exception {
    String line =
        switch (exception) {
          case NovaraException failure -> "novara: " + failure.getMessage();
          case UncheckedIOException failure ->
              IoErrors.formatMessage("novara", Objects.requireNonNull(failure.getCause()));
          case IOException failure -> IoErrors.formatMessage("novara", failure);
          default -> throw exception;
        };
    command.getErr().println(line);
    return EXIT_USER_ERROR;
  }
}
