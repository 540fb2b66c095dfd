package dev.novara.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.thread.CpuList;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.ingress.IngressShards;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
  private static final Path EXAMPLE =
      JvmRole.getInstallationDirectory().resolve("conf/six-machines.toml");

  @TempDir private Path directory;

  @Test
  void readsTheExampleFile() {
    ClusterConfig config = ClusterFile.read(EXAMPLE);

    assertThat(config.venue()).isEqualTo(new VenueSettings(49, 300, 1_000_000));
    assertThat(config.boundNanos()).isEqualTo(5_000);
    assertThat(config.finalityBoundNanos()).isEqualTo(10_000_000);
    assertThat(config.replicas().get(4))
        .isEqualTo(
            new ClusterConfig.Replica(
                "192.0.2.14", 7400, 7401, Path.of("/var/lib/novara/replica"), List.of()));
    assertThat(List.of(config.getSeat(0), config.getSeat(1), config.getGuardSlot(1)))
        .containsExactly(0, 1, 1);
    assertThat(config.sequencers().getFirst().getRoundCpu()).isEqualTo(6);
  }

  @Test
  void fileWithoutLimitsGetsThoseOfANewClusterAndAnEmptyTableOnlyTheBookReserve()
      throws IOException {
    assertThat(readVariant(text -> text.replaceAll("(?s)\\[limits].*?\n\n", "")).limits())
        .isEqualTo(readVariant(text -> text).limits())
        .containsKeys(VenueLimit.MAX_QUANTITY, VenueLimit.PRICE_BAND_BPS);
    assertThat(readVariant(text -> text.replaceAll("(?s)\\[limits].*?\n\n", "[limits]\n")).limits())
        .isEqualTo(Map.of(VenueLimit.BOOK_RESERVE_PERCENT, 20L));
    assertThatThrownBy(() -> readVariant(text -> text.replace("bps = 1_000", "bps = 10_001")))
        .hasMessageContainingAll(".toml", "limits.price_band_bps must be from 1 to 10000");
  }

  @Test
  void readsTheWriteUnitOfEachReplica() throws IOException {
    String entry = "write_unit_kib = %d\nfeed_port =";
    assertThat(
            readVariant(text -> text.replaceFirst("feed_port =", entry.formatted(64))).replicas())
        .extracting(ClusterConfig.Replica::writeUnitBytes)
        .startsWith(64 << 10, 16 << 10);
    assertThatThrownBy(
            () -> readVariant(text -> text.replace("feed_port =", entry.formatted(2048))))
        .hasMessageContaining("write_unit_kib must be from 16 to 1024");
  }

  @Test
  void everyGatewayServesTheNetworkLanes() throws IOException {
    String first =
        """
        [[gateway]]
        host = "192.0.2.1"
        port = 7410
        directory = "gateway"
        lanes = [46, 47]
        binary_port = 7411
        ingress_ports = [7412, 7413]
        """;
    String second = first.replace("192.0.2.1", "192.0.2.2");
    var shards = IngressShards.from(readVariant(text -> text + first + second));
    assertThat(IntStream.of(45, 46, 47, 49 + 47).map(shards::findShard))
        .containsExactly(IngressShards.NO_SHARD, 0, 1, 1);

    Map.of(
            second.replace(", 7413", ""),
            "gateway[1].ingress_ports must be as long as",
            second.replace("7413", "7411"),
            "both name 192.0.2.2:7411",
            second.replace("46", "49"),
            "each entry of gateway[1].lanes must be from 0 to 48")
        .forEach(
            (table, message) ->
                assertThatThrownBy(() -> readVariant(text -> text + first + table))
                    .hasMessageContaining(message));
  }

  @Test
  void readsTheGatewayTablesOfEarlierReleases() throws IOException {
    String table =
        """
        [[gateway]]
        host = "192.0.2.1"
        port = %d
        directory = "gateway%1$d"
        lane_directory = "/run/novara/lanes"
        lanes = [%s]
        """;
    String first = table.formatted(7410, "47, 48");
    assertThat(readVariant(text -> text + first).gateways().getFirst().lanes())
        .containsExactly(47, 48);
    ClusterConfig config = readVariant(text -> text + first + table.formatted(7411, "1"));
    assertThat(config.listNetworkLanes()).containsExactly(1, 47, 48);
    assertThat(config.gateways())
        .extracting(ClusterConfig.Gateway::ingressPorts)
        .containsExactly(List.of(7412), List.of(7413));
    assertThat(config.gateways()).extracting(ClusterConfig.Gateway::binaryPort).containsOnly(0);
    assertThatThrownBy(() -> readVariant(text -> text + table.formatted(7410, "")))
        .hasMessageContaining("must name at least one of the lanes");
    assertThatThrownBy(() -> readVariant(text -> text + table.formatted(7410, "49")))
        .hasMessageContaining("each entry of gateway[0].lanes must be from 0 to 48");
    String tickSize = "tick_size = 0.07\n";
    assertThat(readVariant(text -> text + first + tickSize).gateways().getFirst().tickSize())
        .isEqualByComparingTo("0.07");
    assertThatThrownBy(() -> readVariant(text -> text + first + "tick_size = 0\n"))
        .hasMessageContaining("tick_size must be from");
    assertThatThrownBy(
            () -> readVariant(text -> text + first + table.formatted(7411, "1") + tickSize))
        .hasMessageEndingWith("gateway[1].tick_size must equal that of gateway[0]");
    String currency = "currency = \"EUR\"\n";
    assertThat(readVariant(text -> text + first + currency).gateways().getFirst().currency())
        .isEqualTo("EUR");
    assertThatThrownBy(() -> readVariant(text -> text + first + "currency = \"euro\"\n"))
        .hasMessageContaining("currency must have three letters");
    assertThatThrownBy(
            () -> readVariant(text -> text + first + currency + table.formatted(7411, "1")))
        .hasMessageEndingWith("gateway[1].currency must equal that of gateway[0]");
    String symbol = "symbol = \"ACME\"\n";
    assertThatThrownBy(
            () -> readVariant(text -> text + first + symbol + table.formatted(7411, "1")))
        .hasMessageEndingWith("gateway[1].symbol must equal that of gateway[0]");
  }

  @Test
  void countsSeatsSeparatelyOnEachHost() throws IOException {
    String location = "host = \"192.0.2.2\"\nlane_directory = \"/run/novara/lanes\"\n";
    ClusterConfig config =
        readVariant(text -> text + "[[sequencer]]\n" + location + "[[guard]]\n" + location);

    assertThat(config.getSeat(2)).isZero();
    assertThat(config.getGuardSlot(2)).isZero();
    assertThat(config.getSeatCount("192.0.2.2", Path.of("/run/novara/lanes"))).isEqualTo(1);
  }

  @Test
  void keepsUnpinnedThreadsOffThePinnedCpusOfTheirHost() throws IOException {
    ClusterConfig config = readVariant(text -> text.replace("background_cpus = [0]", ""));
    List<Integer> allowedCpus = CpuList.parse("0-9");

    assertThat(Members.getBackgroundCpus(config, new Member(Role.GUARD, 0), allowedCpus))
        .containsExactly(0, 9);
    assertThat(Members.getBackgroundCpus(config, new Member(Role.REPLICA, 0), allowedCpus))
        .isEqualTo(allowedCpus);
  }

  @Test
  void recognizesAnotherAddressOfTheSameMachine() throws IOException {
    ClusterConfig config =
        readVariant(
            text ->
                text.replace("192.0.2.1\"", "127.0.0.1\"")
                    .replaceFirst("(\\[\\[replica]]\\s+host = )\"[^\"]*", "$1\"127.0.0.2"));

    assertThat(Members.getBackgroundCpus(config, new Member(Role.REPLICA, 0), CpuList.parse("0-9")))
        .containsExactly(0, 9);
  }

  /** The second layout sleeps, so its finality bound and election timeout are not the defaults. */
  @ParameterizedTest
  @ValueSource(strings = {"0-31", "0-1"})
  void writtenFileReadsBackUnchangedAndIsNeverOverwritten(String cpus) {
    Path file = directory.resolve("a \"quoted\" \\ name/cluster.toml");
    ClusterConfig config =
        new LocalClusterOptions(
                new VenueSettings(3, 7, 99), CpuLayout.chooseForLocalCluster(CpuList.parse(cpus)))
            .setBoundNanos(20_000)
            .setLimits(Map.of(VenueLimit.MAX_NOTIONAL, Long.MAX_VALUE, VenueLimit.MIN_PRICE, 5L))
            .setSnapshotIntervalSteps(1L << 40)
            .setFreezeForecastEnabled(false)
            .setCommitTraceEnabled(true)
            .createConfig(file.resolveSibling("~data"), directory.resolve("\"memory\"\\"));

    ClusterFileWriter.write(file, config);

    assertThat(ClusterFile.read(file)).isEqualTo(config);
    assertThat(file).content().contains("key_directory = \"./~data/keys\"");
    assertThatThrownBy(() -> ClusterFileWriter.write(file, config))
        .hasMessageEndingWith("already exists");
  }

  static Stream<Named<UnaryOperator<String>>> listEquivalentForms() {
    return Stream.of(
        Named.of("byte-order mark", text -> "\uFEFF" + text),
        Named.of("CRLF", text -> text.replace("\n", "\r\n")),
        Named.of("indentation and blank lines", text -> text.replace("\n", " \t\n\n  ")),
        Named.of("no final newline", String::strip),
        Named.of("no version", text -> text.replace("version = 1", "")),
        Named.of("decimal point", text -> text.replace("lanes = 49", "lanes = 49.0")),
        Named.of("exponent", text -> text.replace("1_000_000", "1e6")),
        Named.of(
            "upper-case keys",
            text ->
                Pattern.compile("(?m)^[\\[a-z_]+")
                    .matcher(text)
                    .replaceAll(match -> match.group().toUpperCase(Locale.ROOT))));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentForms")
  void readsEquivalentFormsAlike(UnaryOperator<String> edit) throws IOException {
    assertThat(readVariant(edit)).isEqualTo(ClusterFile.read(EXAMPLE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          version = 1       | version = 2\\nnew_key = 1 | version 2 is not supported; this build reads version 1
          version = 1       | version = "1"            | version must be an integer, but is "1"
          bound_us          | bound_ns                 | unknown key bound_ns; expected one of
          feed_port         | feedport                 | unknown key replica[0].feedport
          lanes = 49        | ''                       | missing key venue.lanes
          lanes = 49        | lanes = 65               | venue: lanes must be from 1 to 64, but is 65
          lanes = 49        | lanes = 4.9              | venue.lanes must be a 32-bit integer, but is 4.9
          lanes = 49        | lanes = 4294967345       | venue.lanes must be a 32-bit integer
          lanes = 49        | lanes = "49"             | venue.lanes must be a 32-bit integer, but is "49"
          lanes = 49        | lanes = 49\\nLanes = 48   | key venue.lanes appears twice
          1_000_000         | 100.000                  | venue.book_capacity = 100.000 is ambiguous; write 100_000 or 100
          1_000_000         | 1000000000000000100      | venue.book_capacity must be a 32-bit integer, but is 1000000000000000100
          cpus = [6, 5, 4]  | cpus = [6, 5.000, 4]     | sequencer[0].cpus[1] = 5.000 is ambiguous
          bound_us = 5      | snapshot_interval_steps = 9007199254740993.0 | snapshot_interval_steps must be a 64-bit integer
          bound_us = 5      | commit_trace_directory = "~/trace" | commit_trace_directory is ~/trace, but ~ and variables are not expanded
          bound_us = 5      | commit_trace_directory = "\\$HOME/trace" | commit_trace_directory is $HOME/trace, but
          bound_us = 5      | commit_trace_directory = "a\\\\trace" | commit_trace_directory has a control character
          lanes = 49        | lanes 49                 | line 14: not valid TOML
          bound_us = 5      | bound_us = 0             | bound_us must be from 3 to 1000000, but is 0
          bound_us = 5      | idle_mode = "nap"        | idle_mode must be one of [spin, sleep]
          port = 7400       | port = 70000             | replica[0]: port must be from 1 to 65535
          port = 7400       | port = 7401              | replica[0].port and replica[0].feed_port both name 192.0.2.10:7401
          "192.0.2.11"      | "192.0.2.10"             | replica[0].port and replica[1].port both name
          cpu = 7           | cpu = 6                  | sequencer[0].cpus and guard[0].cpu both name CPU 6 of 192.0.2.1
          cpus = [6, 5, 4]  | cpus = [6, 5, 4, 9]      | sequencer[0]: the length of cpus must be from 0 to 3, but is 4
          cpus = [6, 5, 4]  | cpus = 6                 | sequencer[0].cpus must be an array, but is 6
          novara/lanes      | novara/other             | the count of guards on lane_directory 192.0.2.1:/run/novara/other must be from 1 to 4, but is 0
          """)
  void refusesAnInvalidFileInOneLine(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(
            () ->
                readVariant(
                    text ->
                        text.replaceFirst(
                            Pattern.quote(original), replacement.replace("\\n", "\n"))))
        .isInstanceOf(NovaraException.class)
        .hasMessageStartingWith(directory.resolve("cluster.toml") + ": " + expectedMessage)
        .hasMessageNotContaining("\n");
  }

  @Test
  void keepsEveryDigitOfALongInteger() throws IOException {
    assertThat(
            readVariant(text -> "snapshot_interval_steps = 1234567890123456789\n" + text)
                .snapshotIntervalSteps())
        .isEqualTo(1_234_567_890_123_456_789L);
  }

  @Test
  void refusesLatin1Text() throws IOException {
    String text = Files.readString(EXAMPLE).replace("/var/lib/novara", "/var/lib/b\u00F6rse");
    Path file =
        Files.writeString(directory.resolve("cluster.toml"), text, StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageEndingWith("save the file as UTF-8");
  }

  @Test
  void refusesFourReplicas() {
    assertThatThrownBy(() -> readVariant(text -> text.replaceFirst("\\[\\[replica]][^\\[]*", "")))
        .hasMessageEndingWith("expected 5 [[replica]] tables, but found 4");
  }

  private ClusterConfig readVariant(UnaryOperator<String> edit) throws IOException {
    return ClusterFile.read(
        Files.writeString(
            directory.resolve("cluster.toml"), edit.apply(Files.readString(EXAMPLE))));
  }
}
