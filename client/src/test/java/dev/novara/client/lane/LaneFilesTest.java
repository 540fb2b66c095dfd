package dev.novara.client.lane;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderEvent;
import dev.novara.client.OrderRequest;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.Response;
import dev.novara.client.recovery.StateFlusher;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.net.KeyDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LaneFilesTest {
  private static final LaneSettings SETTINGS =
      new LaneSettings(new VenueSettings(2, 4, 16), 1, 5000, 10_000_000, 16);
  private static final LaneListener NO_LISTENER = _ -> {};
  private static final LaneClientOptions OPTIONS = new LaneClientOptions().setOpenCapacity(8);

  @TempDir Path root;
  private Path directory;

  @BeforeEach
  void createLaneDirectory() {
    directory = root.resolve("lanes");
    LaneDirectory.prepare(directory, SETTINGS);
  }

  @Test
  void allowsOneClientPerLane() {
    try (var _ = openLane(0);
        var _ = openLane(1)) {
      assertThatThrownBy(() -> openLane(0)).hasMessageStartingWith("lane 0 is in use");
    }
    assertThatThrownBy(() -> openLane(2)).hasMessageContaining("from 0 to 1, but is 2");
  }

  @Test
  void refusedFirstOpenLeavesNoStateFile() {
    Path stateFile = root.resolve("state");
    var options =
        new LaneClientOptions()
            .setStateFile(stateFile)
            .setCancelOnDisconnect(Duration.ofNanos(1), 0);
    assertThatThrownBy(() -> LaneClient.open(directory, 0, NO_LISTENER, options))
        .hasMessageContaining("timeout must be at least");
    assertThat(stateFile).doesNotExist();
  }

  @Test
  void usesConstantSpaceOverManyReconnects() throws IOException {
    openLane(0).close();
    long initialBytes = countBytes();
    for (int count = 0; count < 100; count++) {
      openLane(0).close();
    }
    assertThat(countBytes()).isEqualTo(initialBytes);
  }

  @Test
  void lockFileExistsBeforeTheFirstClient() {
    assertThat(LaneDirectory.getLanePath(directory, 1, "lock")).exists();
  }

  @Test
  void rootGivesItsFilesInTheLaneDirectoryToThatDirectorysOwner() throws IOException {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root can change owners");
    int ownerId = 54_321;
    Files.setAttribute(directory, "unix:uid", ownerId);
    Path otherDirectory = Files.createDirectory(root.resolve("other"));
    Files.setAttribute(otherDirectory, "unix:uid", ownerId);
    Path privateFile = otherDirectory.resolve("state");

    openLane(0).close();
    LaneClient.open(directory, 1, NO_LISTENER, new LaneClientOptions().setStateFile(privateFile))
        .close();

    for (String name : List.of("lane-0.state", "lane-0.state.lock")) {
      assertThat(Files.getAttribute(directory.resolve(name), "unix:uid")).isEqualTo(ownerId);
    }
    assertThat(Files.getAttribute(privateFile, "unix:uid")).isEqualTo(0);
  }

  @Test
  void rootKeepsTheOwnerOfAStateFileThatItUpgrades() throws IOException {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root can change owners");
    Path stateFile = root.resolve("state");
    var options = new LaneClientOptions().setOpenCapacity(8).setStateFile(stateFile);
    LaneClient.open(directory, 0, NO_LISTENER, options).close();
    writeWord(stateFile, 8, 2);
    Files.setAttribute(stateFile, "unix:uid", 54_321);

    LaneClient.open(directory, 0, NO_LISTENER, options).close();

    assertThat(Files.getAttribute(stateFile, "unix:uid")).isEqualTo(54_321);
  }

  /** A lane directory of an earlier release can lack the lock file. */
  @Test
  void rootGivesANewLaneLockToTheDirectorysOwner() throws IOException {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root can change owners");
    int ownerId = 54_321;
    Files.setAttribute(directory, "unix:uid", ownerId);
    Path lockPath = LaneDirectory.getLanePath(directory, 0, "lock");
    Files.delete(lockPath);

    openLane(0).close();

    assertThat(Files.getAttribute(lockPath, "unix:uid")).isEqualTo(ownerId);
  }

  @Test
  void rootGivesANewStateLockToTheStateFilesOwner() throws IOException {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root can change owners");
    int ownerId = 54_321;
    LaneClientOptions options = new LaneClientOptions().setStateFile(root.resolve("state"));
    LaneClient.open(directory, 0, NO_LISTENER, options).close();
    Files.setAttribute(root.resolve("state"), "unix:uid", ownerId);
    Files.delete(root.resolve("state.lock"));

    LaneClient.open(directory, 0, NO_LISTENER, options).close();

    assertThat(Files.getAttribute(root.resolve("state.lock"), "unix:uid")).isEqualTo(ownerId);
  }

  @Test
  void refusesUseAfterClose() {
    LaneClient client = openLane(0);
    client.close();
    assertThat(client.offer(new OrderRequest())).isEqualTo(OfferResult.DISCONNECTED);
    var batch = new StepBatch(1);
    batch.add(0, OrderType.LIMIT, 0, 1, 100, 1, 0);
    client.prepareBatch(batch);
    assertThat(client.stageBatch(batch, System.nanoTime())).isZero();
    client.discardStaged();
    client.publish();
    assertThatThrownBy(client::poll).hasMessage("the client is closed");
  }

  @Test
  void feedOfAFailedOpenServesTheNextClient() {
    KeyDirectory.create(root.resolve("keys"), 1, 2);
    var addresses = List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
    var options =
        new LaneClientOptions().setFeed(ReplicaFeed.open(root.resolve("keys"), 0, addresses));
    assertThatThrownBy(() -> LaneClient.open(root.resolve("missing"), 0, NO_LISTENER, options))
        .isInstanceOf(NovaraException.class);
    for (int count = 0; count < 2; count++) {
      // Without a sequencer, the client polls its feed for finality.
      try (LaneClient client = LaneClient.open(directory, 0, NO_LISTENER, options)) {
        assertThat(client.poll()).isZero();
      }
    }
  }

  @Test
  void noticesAReplacedLaneDirectory() {
    try (LaneClient client = openLane(0)) {
      IoUtil.delete(directory.toFile(), false);
      client.poll(System.nanoTime() + 1_000_000_000, 1);
      assertThat(client.getConnectionState()).isEqualTo(ConnectionState.DISCONNECTED);
      createLaneDirectory();
      client.poll(System.nanoTime() + 2_000_000_000, 1);
      assertThat(client.getConnectionState()).isEqualTo(ConnectionState.DIRECTORY_REPLACED);
    }
  }

  @Test
  void refusesTheStateOfAnotherLaneVersionOrSize() throws IOException {
    Path stateFile = root.resolve("state");
    LaneClientOptions options = new LaneClientOptions().setOpenCapacity(8).setStateFile(stateFile);
    LaneClient.open(directory, 0, NO_LISTENER, options).close();
    assertThatThrownBy(() -> LaneClient.open(directory, 1, NO_LISTENER, options))
        .hasMessage("the state file belongs to lane 0, not to lane 1");
    Files.write(stateFile, new byte[8], StandardOpenOption.APPEND);
    assertThatThrownBy(() -> LaneClient.open(directory, 0, NO_LISTENER, options))
        .hasMessageContaining("does not match");
    writeWord(stateFile, 8, 7);
    assertThatThrownBy(() -> LaneClient.open(directory, 0, NO_LISTENER, options))
        .hasMessageContainingAll("version 7", "version 3");
  }

  @Test
  void refusesTheStateOfAnotherCluster() throws IOException {
    int clusterIdOffset = 128 + 16;
    writeWord(directory.resolve("finality"), clusterIdOffset, 0xA);
    openLane(0).close();
    writeWord(directory.resolve("finality"), clusterIdOffset, 0xB);
    assertThatThrownBy(() -> openLane(0))
        .hasMessage("the state file belongs to cluster a, but the lane directory to cluster b");
  }

  @Test
  void refusesAControlFileOfAnotherVersion() throws IOException {
    writeWord(directory.resolve("control"), 0, 7L << 32 | 0x4C54434E);
    assertThatThrownBy(() -> openLane(0)).hasMessageContainingAll("version 7", "version 3");
    assertThatThrownBy(() -> LaneDirectory.prepare(directory, SETTINGS))
        .hasMessageContainingAll("version 7", "version 3");
  }

  @Test
  void refusesEventFilesOfAnotherVersion() throws IOException {
    writeWord(directory.resolve("finality"), 8, 7);
    assertThatThrownBy(() -> openLane(0)).hasMessageContainingAll("version 7", "version 2");
  }

  /** The state holds two open results and an open fill; the event files end their epoch. */
  @Test
  void resumesFromTheStoredFilesOfVersion1() throws IOException {
    for (String name : List.of("finality", "lane-0.events", "lane-0.state")) {
      try (InputStream input = getClass().getResourceAsStream("/fixtures/client-v1/" + name)) {
        Files.copy(input, directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    // Version 2 of the event files only adds fields that may be 0, and 512 bytes before the rings.
    byte[] events = Files.readAllBytes(directory.resolve("lane-0.events"));
    byte[] widenedEvents = Arrays.copyOf(Arrays.copyOf(events, 640), events.length + 512);
    System.arraycopy(events, 640, widenedEvents, 1152, events.length - 640);
    Files.write(directory.resolve("lane-0.events"), widenedEvents);
    writeWord(directory.resolve("finality"), 8, 2);
    List<String> lines = new ArrayList<>();
    var listener =
        new LaneListener() {
          @Override
          public void onResponse(Response response) {
            lines.add("response " + response);
          }

          @Override
          public void onFinal(Response response) {
            lines.add("final " + response);
          }

          @Override
          public void onRevoked(Response response) {
            lines.add("revoked " + response);
          }

          @Override
          public void onEvent(OrderEvent event) {
            lines.add("event " + event);
          }

          @Override
          public void onEventRevoked(OrderEvent event) {
            lines.add("revoked " + event);
          }
        };
    try (LaneClient client = LaneClient.open(directory, 0, listener)) {
      for (int count = 0; count < 3; count++) {
        client.poll();
      }
    }
    assertThat(lines)
        .containsExactly(
            "revoked MAKER_FILL of order 11 of firm 2, quantity 3, at epoch 1, step 3",
            "final ACCEPTED of LIMIT 11 of firm 2 at epoch 1, step 1",
            "revoked ACCEPTED of LIMIT 12 of firm 2 at epoch 1, step 2",
            "event MAKER_FILL of order 11 of firm 2, quantity 4, at epoch 2, step 2");
  }

  /** On a disk, the mark of the last close would otherwise survive a power loss. */
  @Test
  void defaultStateFileIsFlushedOnlyOnce() {
    try (var files = new LaneFiles(directory, 0, OPTIONS)) {
      var firstFlush = files.startFlush();
      firstFlush.join();

      assertThat(firstFlush).isNotSameAs(StateFlusher.NO_FLUSH);
      assertThat(files.startFlush()).isSameAs(StateFlusher.NO_FLUSH);
    }
  }

  private LaneClient openLane(int lane) {
    return LaneClient.open(directory, lane, NO_LISTENER, OPTIONS);
  }

  private long countBytes() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.mapToLong(path -> path.toFile().length()).sum();
    }
  }

  private static void writeWord(Path path, long offset, long value) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(8).order(LITTLE_ENDIAN).putLong(0, value), offset);
    }
  }
}
