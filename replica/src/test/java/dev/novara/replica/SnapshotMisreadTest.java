package dev.novara.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockHash;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.storage.MisreadingDisk;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import dev.novara.simulator.disk.SimulatedDisk;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Byte 60 of the first page is in the prefix's block hash, and byte 1,000 is in the content. */
final class SnapshotMisreadTest {
  private static final LogPrefix PREFIX =
      new LogPrefix(
          new LogPosition(5, 9, 1, BlockHash.ZERO, 0), EpochHistory.EMPTY.withEpoch(1, 1, 1));

  private final SimulatedDisk storedDisk = new SimulatedDisk(1);
  private final MisreadingDisk disk = new MisreadingDisk(storedDisk);
  private final ReplicaDirectory directory =
      ReplicaDirectory.open(
          disk,
          new ReplicaIdentity(1, 0, new VenueSettings(1, 1, 10)),
          StorageSettings.SMALL,
          () -> 0);
  private final byte[] content = new byte[100_000];

  @BeforeEach
  void writeSnapshot() {
    new SplittableRandom(1).nextBytes(content);
    storeSnapshot(PREFIX);
  }

  private void storeSnapshot(LogPrefix prefix) {
    try (SnapshotWriter writer = directory.getSnapshots().beginSnapshot(prefix)) {
      writer.write(content, 0, content.length);
      while (!writer.writeNextChunk()) {
        Thread.onSpinWait();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 1000})
  void loadNeverReturnsWrongBytes(int byteOffset) {
    misreadEachRead(
        byteOffset,
        () -> {
          var loaded = new AtomicReference<byte[]>();
          LogPrefix prefix =
              directory
                  .getSnapshots()
                  .loadNewestAtOrBefore(
                      9, input -> loaded.set(input.readNBytes(content.length - 9)));
          if (prefix != null) {
            assertThat(prefix).isEqualTo(PREFIX);
            assertThat(loaded.get()).isEqualTo(Arrays.copyOf(content, content.length - 9));
          }
          return prefix != null;
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 1000})
  void readerThatFailsOnWrongBytesEndsOnlyTheLoad(int byteOffset) {
    misreadEachRead(
        byteOffset,
        () ->
            directory
                    .getSnapshots()
                    .loadNewestAtOrBefore(
                        9,
                        input -> {
                          if (!Arrays.equals(
                              input.readNBytes(50_000), 0, 50_000, content, 0, 50_000)) {
                            throw new NovaraException("invalid book snapshot");
                          }
                        })
                != null);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 1000})
  void transferNeverCompletesWithWrongBytes(int byteOffset) {
    byte[] expected = transferSnapshot();
    misreadEachRead(
        byteOffset,
        () -> {
          byte[] actual = transferSnapshot();
          if (actual.length > 0) {
            assertThat(actual).isEqualTo(expected);
          }
          return actual.length > 0;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestAfterAnAbandonedOneVerifiesOnlyTheBytesThatItSends(boolean isForReplica) {
    for (boolean isRepeated : new boolean[] {false, true, true}) {
      try (var transfer = new DiskTransfer(directory, content.length, isForReplica)) {
        assertThat(transfer.openSnapshot(1, true)).isTrue();
        transfer.readSnapshotChunk(1);
      }
      if (!isRepeated) {
        // Another pass over the file would find this.
        storedDisk.flipBit("0000000000000000005.snapshot", 8 * 50_000);
      }
    }

    assertThat(transferSnapshot()).isEmpty();
    try (var transfer = new DiskTransfer(directory, content.length, isForReplica)) {
      assertThat(transfer.openSnapshot(1, true)).isFalse();
    }
  }

  /** A verification can take longer than any timeout, and than the interval of new snapshots. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transferBeginsWithoutAVerification(boolean isForReplica) {
    storedDisk.flipBit("0000000000000000005.snapshot", 8 * 50_000);

    try (var transfer = new DiskTransfer(directory, content.length, isForReplica)) {
      assertThat(transfer.openSnapshot(1, true)).isTrue();
    }
  }

  @Test
  void standbyGetsAnOlderSnapshotAfterATransferOfADamagedOne() {
    byte[] olderMessages = transferSnapshot(false);
    storeSnapshot(new LogPrefix(new LogPosition(6, 10, 1, BlockHash.ZERO, 0), PREFIX.history()));
    storedDisk.flipBit("0000000000000000006.snapshot", 8 * 50_000);

    assertThat(transferSnapshot(false)).isEmpty();
    assertThat(transferSnapshot(false)).isEqualTo(olderMessages);
  }

  /** Returns the messages of the prefix and the content, or no bytes if the transfer is aborted. */
  private byte[] transferSnapshot() {
    return transferSnapshot(true);
  }

  private byte[] transferSnapshot(boolean isForReplica) {
    var messages = new ByteArrayOutputStream();
    try (var transfer = new DiskTransfer(directory, content.length, isForReplica)) {
      if (!transfer.openSnapshot(1, true)) {
        return new byte[0];
      }
      for (int count = 0; count < 2; count++) {
        transfer.readSnapshotChunk(1);
        transfer.getResponse().sendTo(new RecordingConnection(messages));
      }
    }
    return messages.size() > content.length ? messages.toByteArray() : new byte[0];
  }

  private record RecordingConnection(ByteArrayOutputStream output) implements Network.Connection {
    @Override
    public Principal getPeer() {
      return Principal.OPERATOR;
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
      output.write(buffer.byteArray(), offset, length);
      return true;
    }

    @Override
    public int getQueuedBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }

  /** {@code attempt} returns whether it got the snapshot, as it must without a wrong read. */
  private void misreadEachRead(int byteOffset, BooleanSupplier attempt) {
    for (int readCount = 0; ; readCount++) {
      disk.misreadAfter(readCount, byteOffset);
      boolean isComplete = attempt.getAsBoolean();
      if (!disk.hasMisread()) {
        assertThat(isComplete).isTrue();
        assertThat(readCount).isGreaterThan(2);
        return;
      }
    }
  }
}
