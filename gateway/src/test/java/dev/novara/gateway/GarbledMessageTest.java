package dev.novara.gateway;

import static dev.novara.gateway.InProcessFirm.INSTRUMENT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.transport.MessageReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;

/** An invalid message uses no sequence number but its own, and a garbled one uses none. */
final class GarbledMessageTest {
  private static final String HEADER = "35=1|34=2|49=FIRM1|56=NOVARA|";

  /** Each of these errors ends the parsing of QuickFIX/J before its check of CheckSum(10). */
  @ParameterizedTest
  @ValueSource(strings = {"112=x|112=y|", "112=x|57=desk|", "93=1|89=x|112=x|"})
  void aMessageWithAnInvalidStructureIsGarbledIfItsChecksumIsWrong(String body) throws Exception {
    String text = createFrame("FIX.4.4", HEADER + body);
    assertThat(readMessage(text + formatTrailer(text, 0)).getException()).isNotNull();
    assertThat(readMessage(text + formatTrailer(text, 1))).isNull();
  }

  @Test
  void aChecksumThatIsNoNumberIsGarbled() throws Exception {
    assertThat(readMessage(createFrame("FIX.4.4", HEADER + "112=x|") + "10=1x3\u0001")).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"FIX", "FIX.44.", "FIX.4.4.1"})
  void aBeginStringThatNamesNoVersionIsGarbled(String beginString) throws Exception {
    String text = createFrame(beginString, HEADER + "112=x|");
    assertThat(readMessage(text + formatTrailer(text, 0))).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "35=0 8=FIX.4.2 34=1",
        "35=0 8=FIX.4.2 34=3",
        "35=A 98=x 108=30 34=1",
        "35=A 98=x 108=30 34=3"
      })
  void aRefusedMessageDoesNotUseTheNumberOfAnother(String fields, @TempDir Path directory)
      throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.logOn("34=1", "35=A");
      subject.receive(fields, "35=5");
      assertThat(subject.firm.sessionStore.getNextTargetMsgSeqNum()).isEqualTo(2);
    }
  }

  private static String createFrame(String beginString, String body) {
    return ("8=" + beginString + "|9=" + body.length() + "|" + body).replace('|', '\u0001');
  }

  private static String formatTrailer(String text, int checksumError) {
    return "10=%03d\u0001".formatted((text.chars().sum() + checksumError) % 256);
  }

  private static Message readMessage(String text) throws IOException {
    return MessageReader.readMessage(new ByteArrayInputStream(text.getBytes(ISO_8859_1)));
  }
}
