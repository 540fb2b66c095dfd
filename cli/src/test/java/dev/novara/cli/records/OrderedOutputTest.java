package dev.novara.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.NovaraException;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OrderedOutputTest {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  @ParameterizedTest
  @CsvSource({"., 1000", "., 2", "., 0", "missing, 1000"})
  void partsAppearInOrderWhateverTheirFilesHold(String name, long limit, @TempDir Path directory) {
    var output = new OrderedOutput(new PrintStream(bytes), directory.resolve(name), limit);
    var third = startPart(output, 2, part -> appendTexts(part, "e", "f", "g"));
    var second = startPart(output, 1, part -> appendTexts(part, "b", "c", "d"));

    assertThat(output.writePart(0, part -> appendTexts(part, "a"))).isTrue();

    assertThat(second.join() && third.join()).isTrue();
    assertThat(bytes.toString(StandardCharsets.US_ASCII)).isEqualTo("abcdefg");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void failureFollowsTheEarlierTextAndDiscardsTheLater(@TempDir Path directory) {
    var output = new OrderedOutput(new PrintStream(bytes), directory, 1000);
    var third = startPart(output, 2, part -> failAfterText(part, "c"));
    var second = startPart(output, 1, part -> failAfterText(part, "b"));

    assertThat(output.writePart(0, part -> appendTexts(part, "a"))).isTrue();

    assertThatThrownBy(second::join).hasRootCauseMessage("failure after b");
    assertThat(third.join()).isFalse();
    assertThat(bytes.toString(StandardCharsets.US_ASCII)).isEqualTo("ab");
  }

  private static void failAfterText(OrderedOutput.Part part, String text) {
    part.appendText(text);
    throw new NovaraException("failure after " + text);
  }

  private static void appendTexts(OrderedOutput.Part part, String... texts) {
    for (String text : texts) {
      part.appendText(text);
    }
  }

  /** Returns when the part's thread waits for its turn. */
  private static CompletableFuture<Boolean> startPart(
      OrderedOutput output, int index, Consumer<OrderedOutput.Part> writer) {
    return CompletableFuture.supplyAsync(
        () -> output.writePart(index, writer),
        task -> {
          Thread thread = Thread.ofPlatform().start(task);
          while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
        });
  }
}
