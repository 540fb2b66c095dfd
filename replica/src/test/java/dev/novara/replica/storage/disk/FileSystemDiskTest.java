package dev.novara.replica.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.archive.ArchiveFailureException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileSystemDiskTest {
  private static final ReplicaIdentity IDENTITY =
      new ReplicaIdentity(1, 0, new VenueSettings(1, 1, 1));

  @TempDir private Path path;

  @Test
  void createsAReplicasFilesWithTheDefaultPermissions() throws IOException {
    new FileSystemDisk(path).open("file", Disk.Mode.CREATE).close();

    assertThat(Files.getPosixFilePermissions(path.resolve("file")))
        .isEqualTo(Files.getPosixFilePermissions(Files.createFile(path.resolve("reference"))));
  }

  @Test
  void removesOthersPermissionsFromAnExistingDirectoryAndALinkedArchive() throws IOException {
    Path replica = Files.createDirectory(path.resolve("replica"));
    Path archive = Files.createDirectory(path.resolve("volume"));
    for (Path directory : List.of(replica, archive)) {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    Files.createSymbolicLink(replica.resolve(FileSystemDisk.ARCHIVE_NAME), archive);
    var disk = new FileSystemDisk(replica);

    disk.acquireLock().close();
    disk.open("file", Disk.Mode.CREATE).close();
    disk.addToArchive("file", "file");

    assertThat(Files.getPosixFilePermissions(replica))
        .isEqualTo(Files.getPosixFilePermissions(archive))
        .isEqualTo(PosixFilePermissions.fromString("rwxr-x---"));
  }

  @Test
  void createsFilesWithoutPermissionsForOtherUsers() throws IOException {
    FileSystemDisk.openBackupTarget(path).open("file", Disk.Mode.CREATE).close();

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path.resolve("file"))))
        .startsWith("rw-")
        .endsWith("---");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storesBlocksWithAndWithoutDirectIo(boolean isDirectPreferred) throws Exception {
    var disk = new FileSystemDisk(path.resolve("a/b"), isDirectPreferred);
    var encoder = new BlockEncoder(1);
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(0)]);
    ReplicaDirectory.format(disk, IDENTITY);
    for (int epoch = 1; epoch <= 3; epoch++) {
      try (ReplicaDirectory directory = openDirectory(disk, IDENTITY)) {
        assertThat(directory.getLog().getFlushedPosition())
            .isEqualTo(encoder.getCursor().getPosition());
        assertThat(directory.getMetadata().isEmpty()).isFalse();
        directory
            .getLog()
            .append(buffer, 0, encoder.encodeEpochStart(epoch, IDENTITY.venue(), buffer, 0));
        directory.getLog().flush();
      }
      // A file that ends inside a page, as after a short write.
      Files.write(
          path.resolve("a/b").resolve(FileNames.formatSegmentName(epoch)),
          new byte[100],
          StandardOpenOption.APPEND);
    }
    assertThat(DirectoryInspection.inspect(disk).log().blockCount()).isEqualTo(3);
  }

  @Test
  void recoveryReadsNoPageThatAnEarlierProcessCached() throws IOException {
    assumeThat(Files.getFileStore(path).type()).isNotIn("tmpfs", "ramfs");
    var disk = new FileSystemDisk(path, false);
    ReplicaDirectory.format(disk, IDENTITY);
    assertThat(isCached(path.resolve(FileNames.METADATA))).isTrue();
    disk.acquireLock().close();
    assertThat(isCached(path.resolve(FileNames.METADATA))).isFalse();
  }

  @Test
  void onlyFormatCreatesClusterMember() {
    var disk = new FileSystemDisk(path.resolve("absent"));
    for (Outcome expected : List.of(Outcome.ABSENT, Outcome.INTACT)) {
      try (ReplicaDirectory directory = openDirectory(disk, IDENTITY)) {
        assertThat(directory.getRecoveryReport().outcome()).isEqualTo(expected);
        assertThat(directory.getMetadata().isEmpty()).isTrue();
      }
    }
    assertThatThrownBy(() -> ReplicaDirectory.format(disk, IDENTITY))
        .hasMessageContaining("already holds metadata");
  }

  @Test
  void refusesSecondOwnerAndOtherIdentity() {
    var disk = new FileSystemDisk(path);
    try (var _ = openDirectory(disk, IDENTITY)) {
      assertThatThrownBy(() -> openDirectory(new FileSystemDisk(path), IDENTITY))
          .hasMessageContaining("is in use");
    }
    assertThatThrownBy(() -> openDirectory(disk, new ReplicaIdentity(1, 4, IDENTITY.venue())))
        .hasMessageContainingAll("replicaIndex=0", "replicaIndex=4");
    openDirectory(disk, IDENTITY).close();
  }

  @Test
  void archiveKeepsFilesOfTheSameName() throws IOException {
    var disk = new FileSystemDisk(path);
    for (String content : List.of("first", "second")) {
      Files.writeString(path.resolve("file"), content);
      disk.archive("file");
    }
    assertThat(disk.listFiles()).isEmpty();
    assertThat(path.resolve("archive/file-a7937b64b8caa58f")).hasContent("first");
    assertThat(path.resolve("archive/file-16367aacb67a4a01")).hasContent("second");
    assertThat(disk.openArchive().listFiles()).hasSize(2);
  }

  @Test
  void archiveMayBeOnAnotherFileSystem(@TempDir(factory = SharedMemory.class) Path otherPath)
      throws IOException {
    Files.createSymbolicLink(path.resolve("archive"), otherPath);
    Files.writeString(path.resolve("file"), "first");
    var disk = new FileSystemDisk(path);

    disk.archive("file");

    assertThat(disk.listFiles()).isEmpty();
    assertThat(disk.openArchive().listFiles()).containsExactly("file-a7937b64b8caa58f");
    assertThat(otherPath.resolve("file-a7937b64b8caa58f")).hasContent("first");
  }

  @Test
  void archivalLeavesAnotherReplicasTemporaryFileInASharedArchive() throws IOException {
    Path otherFile = Files.createDirectory(path.resolve("archive")).resolve("file.partial");
    Files.writeString(otherFile, "other");
    Files.writeString(path.resolve("file"), "first");

    new FileSystemDisk(path).archive("file");

    assertThat(otherFile).hasContent("other");
  }

  @Test
  void failedArchivalKeepsTheFile() throws IOException {
    Files.createSymbolicLink(path.resolve("archive"), path.resolve("unmounted/archive"));
    Files.writeString(path.resolve("file"), "first");

    assertThatThrownBy(() -> new FileSystemDisk(path).archive("file"))
        .isInstanceOf(ArchiveFailureException.class);
    assertThat(path.resolve("file")).hasContent("first");
  }

  @Test
  void danglingArchiveLinkIsAnError() throws IOException {
    var disk = new FileSystemDisk(path);
    assertThat(disk.openArchive()).isNull();
    Files.createSymbolicLink(path.resolve("archive"), path.resolve("unmounted/archive"));

    assertThatThrownBy(disk::openArchive).isInstanceOf(DiskFailureException.class);
  }

  @Test
  void emptyMountPointIsAnErrorForReadersAndWriters(
      @TempDir(factory = SharedMemory.class) Path volume) throws IOException {
    Path archive = Files.createSymbolicLink(path.resolve("archive"), volume);
    var disk = new FileSystemDisk(path);
    Files.writeString(path.resolve("file"), "first");
    disk.archive("file");
    Files.delete(volume.resolve("file-a7937b64b8caa58f"));
    assertThat(disk.openArchive().listFiles()).isEmpty();

    Files.delete(archive);
    Files.createDirectory(archive);
    Files.writeString(path.resolve("file"), "second");
    assertThatThrownBy(disk::openArchive).hasMessageContaining("mount");
    assertThatThrownBy(() -> disk.archive("file")).isInstanceOf(ArchiveFailureException.class);
    assertThat(archive).isEmptyDirectory();

    Files.delete(archive);
    assertThat(disk.openArchive()).isNull();
    disk.archive("file");
    assertThat(disk.openArchive().listFiles()).containsExactly("file-16367aacb67a4a01");
  }

  @Test
  void externalArchiveOfAnEarlierReleaseIsMarkedWithoutAPrune(
      @TempDir(factory = SharedMemory.class) Path volume) throws IOException {
    Path archive = Files.createSymbolicLink(path.resolve("archive"), volume);
    Files.writeString(volume.resolve("%019d.segment".formatted(1)), "blocks");
    var disk = new FileSystemDisk(path);

    disk.markExternalArchive();

    Files.delete(archive);
    Files.createDirectory(archive);
    assertThatThrownBy(disk::openArchive).hasMessageContaining("mount");
  }

  @Test
  void localArchiveIsNotMarked() throws IOException {
    Path archive = Files.createDirectory(path.resolve("archive"));
    Path file = Files.writeString(archive.resolve("%019d.segment".formatted(1)), "blocks");
    var disk = new FileSystemDisk(path);

    disk.markExternalArchive();

    Files.delete(file);
    assertThat(disk.openArchive().listFiles()).isEmpty();
    assertThat(disk.listFiles()).isEmpty();
  }

  static final class SharedMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "novara-archive");
    }
  }

  private static boolean isCached(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, Disk.PAGE_BYTES, arena).isLoaded();
    }
  }

  private static ReplicaDirectory openDirectory(Disk disk, ReplicaIdentity identity) {
    return ReplicaDirectory.open(disk, identity, StorageSettings.SMALL, () -> 0);
  }
}
