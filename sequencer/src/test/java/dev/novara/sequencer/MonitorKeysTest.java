package dev.novara.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.MemberEditor;
import dev.novara.protocol.net.Principal;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MonitorKeysTest {
  @Test
  void monitorHasTheKeyOfEachLocalSequencerThatIsNotRemoved(@TempDir Path directory) {
    Path keyDirectory = directory.resolve("keys");
    KeyDirectory.create(keyDirectory, 3, 1);
    assertThat(listMonitorIndexes(keyDirectory)).containsExactly(0, 1);

    try (var editor = MemberEditor.open(keyDirectory, () -> 1_000_000)) {
      editor.startRound(List.of());
      editor.removeMember(Principal.ofSequencer(0));
      editor.mergeLists(List.of(editor.getOfferedList()));
      editor.onListConfirmed();
    }

    assertThat(listMonitorIndexes(keyDirectory)).containsExactly(1);
  }

  private static List<Integer> listMonitorIndexes(Path keyDirectory) {
    return MonitorKeys.loadCredentials(keyDirectory, new int[] {0, 1}).stream()
        .map(credentials -> credentials.getSelf().index())
        .toList();
  }
}
