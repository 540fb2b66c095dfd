package dev.novara.sequencer.lanefile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.file.AddressRange;
import dev.novara.platform.file.DetachableMapping;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventRing;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.LaneFileReplacement;
import dev.novara.protocol.runtime.MappedFile;
import dev.novara.protocol.runtime.ResourceStack;
import dev.novara.sequencer.publish.RingDamage;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test's thread acts as the monitor, on a manual clock. */
final class LaneFileRestorerTest {
  private static final int FILE_BYTES = 8192;

  private final ResourceStack resources = new ResourceStack();
  @TempDir private Path directory;
  private MappedLane lane;
  private LaneFileRestorer restorer;
  private long roundCycleCount;
  private long nowNanos;

  @BeforeEach
  void attachLane() throws IOException {
    EventFiles files =
        EventFiles.allocate(resources.add(Arena.ofShared()), new EventSettings(1, 1, 64, 8));
    var damage = new RingDamage(files.getFinalityRecord(0));
    lane =
        new MappedLane(
            0, mapFile("requests"), mapFile("events"), damage, () -> roundCycleCount += 2);
    restorer =
        new LaneFileRestorer(
            lane,
            new LaneFileReplacement(directory, 0),
            () -> {},
            directory,
            0,
            0,
            files.getFirstIntactOffset(0),
            Counters.createInMemory(),
            () -> nowNanos);
  }

  @AfterEach
  void closeFiles() {
    resources.close();
  }

  @Test
  void readerOfAReplacedEventFileFindsItsRingInvalid() throws IOException {
    EventFiles.create(directory, new EventSettings(1, 1, 64, 8));
    Path events = directory.resolve("events");
    long[] addresses = {resources.add(MappedFile.open(events, true)).getAddress()};
    EventRing oldRing = resources.add(EventFiles.open(directory, addresses)).getRing(0, 0);
    oldRing.publishTail(3);
    assertThat(oldRing.isRetained(3)).isTrue();

    Files.delete(events);
    Files.write(events, new byte[FILE_BYTES]);
    Files.write(directory.resolve("lane-0.replaced"), new byte[1]);
    restorer.doWork();

    assertThat(lane.isDetached()).isFalse();
    assertThat(oldRing.isRetained(3)).isFalse();
    assertThat(events).hasBinaryContent(new byte[FILE_BYTES]);
  }

  @Test
  void startInvalidatesItsRingInTheFileOfAnInterruptedReplacement() throws IOException {
    EventFiles.create(directory, new EventSettings(1, 1, 64, 8));
    EventRing oldRing = resources.add(EventFiles.openLane(directory, 0)).getRing(0, 0);
    Path events = directory.resolve("lane-0.events");
    Files.move(events, directory.resolve("lane-0.old-events"));
    Files.write(events, new byte[FILE_BYTES]);
    assertThat(oldRing.isRetained(0)).isTrue();

    attachLane();

    assertThat(oldRing.isRetained(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 12})
  void filesGetTheirSizesBackWithin20SecondsOfALongerDetachment(int detachmentCount)
      throws IOException {
    for (int count = 0; count < detachmentCount; ) {
      count += lane.getDamageLimit().recordModification(nowNanos) ? 1 : 0;
    }
    Path requests = Files.write(directory.resolve("requests"), new byte[0]);
    Path events = Files.write(directory.resolve("events"), new byte[0]);
    lane.markModified();
    lane.detachFiles();
    restorer.doWork();

    nowNanos = TimeUnit.SECONDS.toNanos(20);
    restorer.doWork();

    assertThat(requests).hasSize(FILE_BYTES);
    assertThat(events).hasSize(FILE_BYTES);
    assertThat(lane.isDetached()).isTrue();

    nowNanos = lane.getDamageLimit().getQuietNanos();
    restorer.doWork();

    assertThat(lane.isDetached()).isFalse();
  }

  private DetachableMapping mapFile(String name) throws IOException {
    return resources.add(
        new DetachableMapping(
            Files.write(directory.resolve(name), new byte[FILE_BYTES]),
            resources.add(new AddressRange(1, FILE_BYTES)).getPartAddress(0),
            FILE_BYTES));
  }
}
