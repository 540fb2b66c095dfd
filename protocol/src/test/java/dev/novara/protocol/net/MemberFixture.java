package dev.novara.protocol.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The operator's key directory, of which each other host gets a copy. */
abstract class MemberFixture {
  static final Principal REPLICA = Principal.ofReplica(2);
  static final Principal SEQUENCER = Principal.ofSequencer(0);

  @TempDir Path root;
  Path operatorHost;

  @BeforeEach
  void createKeys() {
    operatorHost = root.resolve("operator");
    KeyDirectory.create(operatorHost, 1, 1);
  }

  Path copyHost() throws IOException {
    Path host = Files.createTempDirectory(root, "host");
    try (Stream<Path> files = Files.list(operatorHost)) {
      for (Path file : files.toList()) {
        Files.copy(file, host.resolve(file.getFileName()));
      }
    }
    return host;
  }

  static Credentials loadCredentials(Path host, Principal principal) {
    return KeyDirectory.open(host).loadCredentials(principal);
  }

  static MemberList editList(Path host, Consumer<MemberEditor> change) {
    return editList(host, new SystemEpochMicroClock(), change);
  }

  /** Runs {@code change} in a round, as if each server adopted every list. */
  static MemberList editList(Path host, EpochMicroClock clock, Consumer<MemberEditor> change) {
    try (var editor = MemberEditor.open(host, clock)) {
      editor.startRound(List.of());
      change.accept(editor);
      confirmList(editor);
      return editor.getList();
    }
  }

  static void confirmList(MemberEditor editor) {
    editor.mergeLists(List.of(editor.getOfferedList()));
    editor.onListConfirmed();
  }

  static MemberList rotateKey(Path host, Principal principal) {
    return editList(host, editor -> editor.changeKey(principal, false, List.of()));
  }

  MemberList replaceServer(Principal server, MemberEntry.Address... addresses) {
    return editList(
        operatorHost,
        editor -> {
          editor.changeKey(server, true, List.of(addresses));
          confirmList(editor);
          editor.releaseKey(server);
        });
  }
}
