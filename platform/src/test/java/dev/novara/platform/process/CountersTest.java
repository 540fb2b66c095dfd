package dev.novara.platform.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import dev.novara.protocol.runtime.MappedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CountersTest {
  @TempDir private Path directory;

  @Test
  void readerSeesTheWritersValuesAndProcess() {
    Path path = directory.resolve("new/guard0.counters");
    Counters counters = Counters.create(path);
    counters.getCounter("busy_total", "lane", 3, "cause", "overload").set(41);
    counters.getCounter("busy_total", "lane", 3, "cause", "overload").increment();

    Counters.Snapshot snapshot = Counters.read(path);

    assertThat(snapshot.values())
        .containsExactly(entry("busy_total{lane=\"3\",cause=\"overload\"}", 42L));
    assertThat(snapshot.findProcess()).isPresent();
    var earlierProcess =
        new Counters.Snapshot(
            snapshot.processId(),
            snapshot.startTicks() - 1,
            snapshot.heartbeat(),
            snapshot.values());
    assertThat(earlierProcess.findProcess()).isEmpty();
  }

  @Test
  void heartbeatShowsAProcessOfAnotherNamespaceUntilItsTimeout() {
    Path path = directory.resolve("guard0.counters");
    Counters.create(path);
    ProcessHeartbeat local = Counters.read(path).heartbeat();
    var foreign = new ProcessHeartbeat(local.namespaceId() + 1, local.timeMillis());

    assertThat(local.isRunningInOtherNamespace(local.timeMillis())).isFalse();
    assertThat(foreign.isRunningInOtherNamespace(local.timeMillis() + 1_000)).isTrue();
    assertThat(foreign.isRunningInOtherNamespace(local.timeMillis() + 1_001)).isFalse();
  }

  @Test
  void readsTheVersion1FixtureAndRefusesOtherVersions() throws IOException {
    Path path = directory.resolve("fixture");
    try (InputStream input =
        new GZIPInputStream(getClass().getResourceAsStream("counters-v1.gz"))) {
      Files.copy(input, path);
    }
    assertThat(Counters.read(path).values())
        .containsExactly(entry("ready", 1L), entry("requests_total{lane=\"7\"}", 1L << 40));

    try (MappedFile file = MappedFile.open(path, true)) {
      file.getSegment().set(JAVA_LONG, 8, 2);
    }
    assertThatThrownBy(() -> Counters.read(path))
        .hasMessageEndingWith("has format version 2, but this release supports version 1");
  }
}
