package dev.novara.gateway;

import static dev.novara.gateway.InProcessFirm.INSTRUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.transport.MessageReader;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages whose meaning the parser or the validation of QuickFIX/J would change. */
final class MessageValidationTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "'', 354=4|355=abc|59=3|, 371=354 373=5",
    "'', 711=1|311=x|362=4|363=abc|59=3|, 371=362 373=5",
    "212=4|213=abc|97=Y|, '', 371=212 373=5",
    "97=Y|97=N|, '', 371=97 373=13",
    "1128=x|, '', 371=1128",
    "627=1|628=x|629=20271301-00:00:00|, '', 371=629 373=6"
  })
  void anAmbiguousOrderIsRejected(String header, String body, String expectedFields)
      throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      sendOrder(subject, header, body, "35=3 45=2 " + expectedFields);
      assertThat(subject.requests).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"'', 354=8|355=abc|59=3|", "'', 354=2|355=abc|", "97=N|97=N|, ''"})
  void anOrderThatLosesNoFieldIsAccepted(String header, String body) throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      sendOrder(subject, header, body);
      assertThat(subject.requests).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"52=20000101-00:00:00", "98=x"})
  void aRefusedLogonResetsAndUsesNoSequenceNumber(String field) throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.logOn("34=1", "35=A 34=1");
      subject.receive("35=1 34=2 112=x", "35=0 34=2");
      subject.disconnect();
      subject.logOn("34=1 141=Y " + field, "35=5 34=3");
      subject.logOn("34=3", "35=A 34=4");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "52=20271301-00:00:00, 52",
    "52=20270101-00:61:00.000, 52",
    "43=Y 122=20270100-00:00:00, 122",
    "43=Y 122=20260230-00:00:00, 122",
    "52=20270101-24:00:00, 52",
    "52=00000101-00:00:00, 52",
    "60=20271301-00:00:00, 60",
    "60=20270229-00:00:00.000, 60",
    "60=20270101-24:00:00, 60",
    "60=20270101-09:30:60, 60",
    "126=20271301-00:00:00, 126"
  })
  void anOutOfRangeTimestampGetsARejectAndKeepsTheSession(String fields, int tag) throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.logOn("34=1", "35=A");
      subject.receive("35=D 34=2 11=a 54=1 44=90 38=1 " + fields, "35=3 45=2 373=6 371=" + tag);
      subject.receive("35=1 34=3 112=x", "35=0 112=x");
      assertThat(subject.requests).isEmpty();
    }
  }

  @Test
  void aLeapSecondIsAValidTimestamp() throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.logOn("34=1", "35=A");
      subject.receive("35=1 34=2 112=x 43=Y 122=20161231-23:59:60.500", "35=0 112=x");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"20280229-00:00:00", "00000101-00:00:00", "99991231-23:59:60.999999999999"})
  void aValidTransactTimeIsAccepted(String value) throws Exception {
    try (var subject = new InProcessFirm(directory, INSTRUMENT)) {
      subject.logOn("34=1", "35=A");
      subject.receive("35=D 34=2 11=a 54=1 44=90 38=1 60=" + value);
      assertThat(subject.requests).hasSize(1);
    }
  }

  @Test
  void aDictionaryInTheWorkingDirectoryIsIgnored() throws Exception {
    Files.writeString(directory.resolve("FIX44.xml"), "<other/>");
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
  }

  static void main() throws Exception {
    try (var subject = new InProcessFirm(Path.of("").toAbsolutePath(), INSTRUMENT)) {
      sendOrder(subject, "", "");
    }
  }

  private static void sendOrder(
      InProcessFirm subject, String header, String body, String... expectedMessages)
      throws Exception {
    subject.logOn("34=1", "35=A");
    String time = FixMessages.formatTime(0);
    String fields =
        "35=D|34=2|49=FIRM1|56=NOVARA|52=%s|%s11=a|55=NOVARA|54=1|60=%s|38=1|40=2|44=90|%s"
            .formatted(time, header, time, body);
    String text = ("8=FIX.4.4|9=" + fields.length() + "|" + fields).replace('|', '\u0001');
    String trailer = "10=%03d\u0001".formatted(text.chars().sum() % 256);
    subject.firm.session.addInput(subject.connection, MessageReader.parseMessage(text + trailer));
    subject.expectMessages(expectedMessages);
  }
}
