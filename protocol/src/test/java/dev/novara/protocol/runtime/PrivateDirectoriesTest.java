package dev.novara.protocol.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateDirectoriesTest {
  private static final int OTHER_USER_ID = 54_321;
  private static final int PROCESS_USER_ID = 54_322;

  @TempDir private Path root;

  @Test
  void createsPrivateDirectoriesAndAcceptsThemAgain() throws IOException {
    Path directory = root.resolve("a/b");
    PrivateDirectories.createDirectories(directory);
    PrivateDirectories.createDirectories(directory);
    assertThat(Files.getPosixFilePermissions(directory))
        .isEqualTo(Files.getPosixFilePermissions(root.resolve("a")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void refusesADirectoryThatEveryUserMayWrite() throws IOException {
    assertThatThrownBy(() -> PrivateDirectories.createDirectories(openToAll(root)))
        .hasMessageContainingAll(root.toString(), "every user may write");
  }

  @Test
  void removesOnlyOthersPermissionsFromAnExistingDirectory() throws IOException {
    Files.setAttribute(root, "unix:mode", Integer.parseInt("2755", 8));
    PrivateDirectories.createConfidentialDirectory(root);
    assertThat(Integer.toOctalString((int) Files.getAttribute(root, "unix:mode"))).endsWith("2750");
  }

  @Test
  void keepsTheModeOfADirectoryThatAllUsersShare() throws IOException {
    assertThatThrownBy(() -> PrivateDirectories.removeOthersPermissions(openToAll(root)))
        .hasMessageContaining("use a subdirectory");
    assertThat(Files.getPosixFilePermissions(root)).hasSize(9);
  }

  @Test
  void refusesOnlyRootInTheClusterOfAnotherUser() throws IOException {
    Path directory = giveToOtherUser(Files.createDirectory(root.resolve("keys")));
    PrivateDirectories.checkRootIsOwner(directory, PROCESS_USER_ID);
    PrivateDirectories.checkRootIsOwner(Path.of("/"), 0);
    assertThatThrownBy(() -> PrivateDirectories.checkRootIsOwner(directory, 0))
        .hasMessageContaining("run the command as that user");
  }

  @Test
  void refusesADirectoryOfAnotherUser() throws IOException {
    Path directory = giveToOtherUser(Files.createDirectory(root.resolve("lanes")));
    assertThatThrownBy(() -> PrivateDirectories.checkOwnership(directory, PROCESS_USER_ID))
        .hasMessageContaining(directory + " belongs to the user");
  }

  /** Root owns the link's target, so only the link can be the cause. */
  @Test
  void refusesAPathThroughAnotherUsersEntryOfASharedDirectory() throws IOException {
    Path link = Files.createSymbolicLink(openToAll(root).resolve("link"), Path.of("/"));
    Path directory = giveToOtherUser(link).resolve("usr");
    assertThatThrownBy(() -> PrivateDirectories.checkOwnership(directory, PROCESS_USER_ID))
        .hasMessageContaining(link + " belongs to the user");
  }

  private static Path openToAll(Path directory) throws IOException {
    return Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
  }

  /** A test that does not run as root is itself another user than {@link #PROCESS_USER_ID}. */
  private static Path giveToOtherUser(Path path) throws IOException {
    if ((int) Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS) == 0) {
      Files.setAttribute(path, "unix:uid", OTHER_USER_ID, NOFOLLOW_LINKS);
    }
    return path;
  }
}
