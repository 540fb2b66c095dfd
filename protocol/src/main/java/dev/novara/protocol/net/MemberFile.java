package dev.novara.protocol.net;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.AtomicFiles;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The {@code members} file of a key directory, which all processes of a host share. */
final class MemberFile {
  static final String NAME = "members";

  private MemberFile() {}

  /** The caller must check the signer, as {@link KeyDirectory#readMembers()} does. */
  static MemberList readList(Path keyDirectory) {
    Path path = keyDirectory.resolve(NAME);
    try (InputStream input = Files.newInputStream(path)) {
      return MemberCodec.decodeList(input.readNBytes(MemberCodec.MAX_BYTES + 1));
    } catch (NoSuchFileException _) {
      return MemberList.EMPTY;
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read " + path, exception);
    } catch (NovaraException exception) {
      throw new NovaraException(
          "cannot use %s: %s; copy it from another host".formatted(path, exception.getMessage()),
          exception);
    }
  }

  /** Returns once the file durably holds {@code list} or a successor. */
  static void storeList(Path keyDirectory, MemberList list) {
    Path path = keyDirectory.resolve(NAME);
    try {
      PrivateDirectories.checkOwnership(keyDirectory);
      try (var _ =
          ProcessLock.waitForLock(keyDirectory.resolve(".members.lock"), path.toString())) {
        MemberList stored = readList(keyDirectory);
        if (list.supersedes(stored)) {
          AtomicFiles.replaceDurably(
              path,
              file ->
                  Files.setPosixFilePermissions(
                      Files.write(file, list.getEncoding()),
                      PosixFilePermissions.fromString("rw-r--r--")));
        } else if (!stored.isSameOrLater(list)) {
          throw new NovaraException(
              "%s has the changes of another 'novara member' command; repeat yours"
                  .formatted(path));
        }
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot write " + path, exception);
    }
  }
}
