package dev.novara.platform.file;

import static dev.novara.platform.file.AccessControlLists.NONE;
import static dev.novara.platform.file.AccessControlLists.READ;
import static dev.novara.platform.file.AccessControlLists.READ_WRITE;
import static dev.novara.platform.file.AccessControlLists.getUserPermissions;
import static dev.novara.platform.file.AccessControlLists.setUserPermissions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessControlListsTest {
  /** The kernel shows the mask, which limits every user's entry, as the group's permissions. */
  @Test
  void changesOneUserAndTheMaskAlone(@TempDir Path directory) throws IOException {
    Path file = Files.createTempFile(directory, null, null);
    setUserPermissions(file, 2000, READ);
    setUserPermissions(file, 1000, READ_WRITE);
    assertThat(getMode(file)).isEqualTo("rw-rw----");

    setUserPermissions(file, 1000, NONE);
    assertThat(getUserPermissions(file, 1000)).isEqualTo(NONE);
    assertThat(getUserPermissions(file, 2000)).isEqualTo(READ);
    assertThat(getMode(file)).isEqualTo("rw-r-----");

    setUserPermissions(file, 2000, NONE);
    assertThat(getMode(file)).isEqualTo("rw-------");
  }

  @Test
  void reportsMissingUsersAndFiles(@TempDir Path directory) {
    assertThat(AccessControlLists.findUserId("root")).hasValue(0);
    assertThat(AccessControlLists.findUserId("no such user")).isEmpty();
    assertThatThrownBy(() -> setUserPermissions(directory.resolve("absent"), 1, READ))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("absent");
  }

  private static String getMode(Path file) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
  }
}
