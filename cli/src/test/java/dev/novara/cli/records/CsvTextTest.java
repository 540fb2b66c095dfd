package dev.novara.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTextTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "DESK-7", "a=b", "Müller", "A\\B", "it's"})
  void plainTextIsUnchanged(String text) {
    assertThat(CsvText.formatCell(text)).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "+1", "-1", "@SUM(1)", " =1", "'a"})
  void textThatASpreadsheetWouldChangeGetsAnApostrophe(String text) {
    assertThat(CsvText.formatCell(text)).isEqualTo("'" + text);
  }

  @Test
  void controlCharactersBecomeTheirCodes() {
    assertThat(CsvText.formatCell("\t=\u001b[2K\0\r\n\u007f\u009b"))
        .isEqualTo("‹09›=‹1b›[2K‹00›‹0d›‹0a›‹7f›‹9b›");
  }

  @Test
  void separatorsAreQuoted() {
    assertThat(CsvText.formatCell("=A(\"a\",1)")).isEqualTo("\"'=A(\"\"a\"\",1)\"");
    assertThat(CsvText.formatCell("a;b")).isEqualTo("\"a;b\"");
  }
}
