package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.gateway.GatewayCluster.GATEWAY;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.ServerCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.DataDictionary;
import quickfix.Session;

/** The timeouts of a Logon that waits for the venue. */
final class FirstLogonTest {
  /** The sockets and the feed take about 160, and a whole session 1,900. */
  private static final int MAX_CLASS_COUNT = 500;

  @Test
  void theWaitForASequencerDoesNotCountAsTheFirmsTimeToLogOn(@TempDir Path directory)
      throws Exception {
    try (var gateway = new InProcessGateway(directory);
        var client = gateway.createClient();
        var silentClient = gateway.createClient()) {
      gateway.setSequencerPresent(false);
      client.connect().send(client.getLogonFields());
      waitUntil(() -> gateway.getSessionCount() == 1);

      // Its timeout follows the one that the earlier connection had.
      silentClient.connect().assertDisconnected();
      gateway.setSequencerPresent(true);

      assertFields(client.readMessage(), "35=A");
    }
  }

  /** On a busy host, their loading outlasts the timeouts of the Logon and of the session thread. */
  @Test
  void theFirstLogonLoadsNoDictionaryAndFewClasses(@TempDir Path directory) throws Exception {
    Path logFile = directory.resolve("classes.log");
    ServerCommands commands =
        (config, member, options) -> {
          var command =
              new ArrayList<>(ServerCommands.PRODUCTION.createCommand(config, member, options));
          if (member.equals(GATEWAY)) {
            command.add(command.indexOf("-cp"), "-Xlog:class+load:file=" + logFile + ":timemillis");
          }
          return command;
        };
    long startMillis;
    long endMillis;
    try (var venue =
            new GatewayCluster(
                LocalCluster.start(GatewayCluster.createOptions().setServerCommands(commands)));
        var client = venue.createClient()) {
      startMillis = System.currentTimeMillis();
      client.logOn(" 7001=Y 7002=Y");
      endMillis = System.currentTimeMillis();
      client.close();
      venue.cluster.getProcess(GATEWAY).terminate(Duration.ofMinutes(1));
    }

    List<String> classNames =
        Pattern.compile("\\[(\\d+)ms] (\\S+)")
            .matcher(Files.readString(logFile))
            .results()
            .filter(
                match ->
                    Long.parseLong(match.group(1)) >= startMillis
                        && Long.parseLong(match.group(1)) <= endMillis)
            .map(match -> match.group(2))
            .toList();
    assertThat(classNames.size())
        .as("classes that the Logon has loaded")
        .isBetween(1, MAX_CLASS_COUNT);
    assertThat(classNames).doesNotContain(DataDictionary.class.getName(), Session.class.getName());
  }
}
