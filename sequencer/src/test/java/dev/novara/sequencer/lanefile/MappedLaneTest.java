package dev.novara.sequencer.lanefile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.file.AddressRange;
import dev.novara.platform.file.DetachableMapping;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.runtime.ResourceStack;
import dev.novara.sequencer.publish.RingDamage;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test's thread acts as a round thread that stalls while its lane is detached. */
final class MappedLaneTest {
  private static final int PAGE_BYTES = 4096;
  private static final int FILE_BYTES = 3 * PAGE_BYTES;
  private static final int RESPONSE_OFFSET = PAGE_BYTES + LaneLayout.RESPONSE_OFFSET;

  private final ResourceStack resources = new ResourceStack();
  @TempDir private Path directory;
  private DetachableMapping requests;
  private MappedLane lane;
  private long roundCycleCount = 100;

  @BeforeEach
  void attachLane() throws IOException {
    requests = mapFile("requests");
    EventFiles files =
        EventFiles.allocate(resources.add(Arena.ofShared()), new EventSettings(1, 1, 64, 8));
    var damage = new RingDamage(files.getFinalityRecord(0));
    lane = new MappedLane(0, requests, mapFile("events"), damage, () -> roundCycleCount);
    lane.attachFiles();
  }

  @AfterEach
  void closeFiles() {
    resources.close();
  }

  @Test
  void roundThatOverlapsADetachmentWritesItsResponseToTheFile() throws IOException {
    SharedMemory.DIRECT.putLong(requests.getAddress(), 1);
    lane.detachFiles();
    lane.continueDetachment();
    assertThat(SharedMemory.DIRECT.getLong(requests.getAddress())).as("tail word").isZero();

    writeResponse(7);
    endRound();

    assertThat(readResponseFromFile()).isEqualTo(7);
    assertThat(SharedMemory.DIRECT.getLong(requests.getAddress() + RESPONSE_OFFSET)).isZero();
  }

  @Test
  void roundThatLosesAfterADetachmentClearsItsResponseInTheFile() throws IOException {
    writeResponse(7);
    lane.detachFiles();
    lane.continueDetachment();

    writeResponse(0);
    endRound();

    assertThat(readResponseFromFile()).isZero();
  }

  @Test
  void stalledRoundKeepsTheIntactPagesOfATruncatedFileAndCannotFault() throws IOException {
    writeResponse(7);
    lane.detachFiles();
    try (var channel = FileChannel.open(directory.resolve("requests"), StandardOpenOption.WRITE)) {
      channel.truncate(2 * PAGE_BYTES);
    }
    assertThat(lane.populatePages()).isFalse();

    lane.continueDetachment();
    writeResponse(0);

    assertThat(lane.populatePages()).isTrue();
    assertThat(readResponseFromFile()).isZero();
  }

  private void endRound() {
    roundCycleCount += 2;
    lane.continueDetachment();
  }

  private void writeResponse(long response) {
    SharedMemory.DIRECT.putLong(requests.getAddress() + RESPONSE_OFFSET, response);
  }

  private int readResponseFromFile() throws IOException {
    return Files.readAllBytes(directory.resolve("requests"))[RESPONSE_OFFSET];
  }

  private DetachableMapping mapFile(String name) throws IOException {
    return resources.add(
        new DetachableMapping(
            Files.write(directory.resolve(name), new byte[FILE_BYTES]),
            resources.add(new AddressRange(1, FILE_BYTES)).getPartAddress(0),
            FILE_BYTES));
  }
}
