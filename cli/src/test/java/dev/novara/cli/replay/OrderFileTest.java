package dev.novara.cli.replay;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.NovaraException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrderFileTest {
  private static final int LARGE_ROW_COUNT = 20_000;
  private static final String HEADER =
      "firm,type,client_order_id,side,price,quantity,target_order_id,self_trade_prevention\n";

  @TempDir private Path directory;

  static Stream<Named<UnaryOperator<String>>> createVariants() {
    return Stream.of(
        Named.of("byte-order mark", text -> "\uFEFF" + text),
        Named.of("CRLF", text -> text.replace("\n", "\r\n")),
        Named.of("no final newline", String::strip),
        Named.of("blank lines", text -> "\n" + text.replace("\n", "\n\n  \n,,,,,,\n")),
        Named.of("upper case", text -> text.toUpperCase(Locale.ROOT)),
        Named.of("spaces", text -> text.replace(",", " , ").replace("_", " ")),
        Named.of("semicolons", text -> text.replace(',', ';')),
        Named.of("tabs", text -> text.replace(',', '\t')),
        Named.of("quotes", text -> text.replace(',', ';').replaceAll("\\w+", "\"$0\"")),
        Named.of("spaced quotes", text -> text.replaceAll("\\w+", " \"$0\" ")),
        Named.of("CR", text -> text.replace('\n', '\r')),
        Named.of("no-break spaces", text -> text.replace(",", "\u00A0,")),
        Named.of("decimal points", text -> text.replaceAll("[0-9]+", "$0.0")),
        Named.of("short rows", text -> text.replace(",\n", "\n")),
        Named.of("unused cells", text -> text.replace("cancel,3,,,,", "cancel,3,n/a,n/a,n/a,")),
        Named.of("reversed columns", OrderFileTest::reverseColumns));
  }

  @ParameterizedTest
  @MethodSource("createVariants")
  void savedVariantGivesTheSameEvents(UnaryOperator<String> variant) throws IOException {
    String orders = variant.apply(Files.readString(ReplayCommandTest.EXAMPLE_ORDERS));
    assertThat(replayOffline(orders.getBytes(UTF_8)))
        .isEqualTo(Files.readString(ReplayCommandTest.EXAMPLE_EVENTS));
  }

  @Test
  void readsUtf16() throws IOException {
    assertThat(replayOffline(Files.readString(ReplayCommandTest.EXAMPLE_ORDERS).getBytes(UTF_16)))
        .isEqualTo(Files.readString(ReplayCommandTest.EXAMPLE_EVENTS));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1,stop,2,buy,5,5       | type must be limit
          1,limit,2,long,5,5     | side must be buy or sell, but is 'long'
          1,limit,0,buy,5,5      | client_order_id must be from 1 to 9223372036854775807
          1,limit,18446744073709551617,buy,5,5 | client_order_id must be from 1
          4096,limit,2,buy,5,5   | firm must be from 0 to 4095
          1,limit,2,buy,5.5,5    | price must be an integer in plain digits, but is '5.5'
          1,limit,2,buy,5,1.000  | quantity must be an integer in plain digits, but is '1.000'
          1,limit,2,buy,5        | quantity must be an integer in plain digits, but is empty
          1,cancel,2             | target_order_id must be
          1,ioc,2,buy,5,5,,maybe | self_trade_prevention must be
          1,ioc,2,buy,5,5,,,7    | 9 cells
          1,limit,2,sell,101,1,500,, | 9 cells
          1,ioc,2,buy,5,5,,-1    | self_trade_prevention must be
          1,limit,9223372036854775808,buy,5,5 | client_order_id must be from 1
          1,"ioc"x,2,buy,5,5     | closing quote
          1,"ioc,2,buy,5,5       | closing quote
          """)
  void invalidRowIsNamedWithItsCause(String row, String cause) {
    assertThatThrownBy(
            () -> replayOffline((HEADER + "1,limit,1,buy,5,5\n\n" + row).getBytes(UTF_8)))
        .isInstanceOf(NovaraException.class)
        .hasMessageContainingAll("row 2 (line 4): ", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                             | the file is empty
          1,limit,1,buy,5,5              | a column named firm
          firm,type,id                   | a column named client_order_id
          firm,type,client_order_id,Type | two columns named type
          """)
  void invalidHeaderIsNamed(String header, String cause) {
    assertThatThrownBy(() -> replayOffline(header.getBytes(UTF_8)))
        .isInstanceOf(NovaraException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void outOfRangeValuesAreRejectedByTheBook() throws IOException {
    String rows =
        """
        0,limit,1,buy,4294967297,1
        0,limit,2,buy,2147483647,2147483648
        0,limit,3,buy,-1,-1
        0,cancel,4,,,,-1
        """;
    assertThat(replayOffline((HEADER + rows).getBytes(UTF_8)).lines().skip(1))
        .containsExactly(
            "1,reject,0,1,,,,,invalid_price",
            "2,reject,0,2,,,,,invalid_quantity",
            "3,reject,0,3,,,,,invalid_price",
            "4,reject,0,4,,,,,unknown_order");
  }

  @Test
  void aReduceThatSetsTheDayFlagRemovesNothing() throws IOException {
    String orders =
        """
        firm,type,client_order_id,side,price,quantity,target_order_id,keep_quantity,day
        0,limit,1,buy,99,100
        0,reduce,2,,,0,1,true,true
        0,cancel,3,,,,1
        """;
    assertThat(replayOffline(orders.getBytes(UTF_8)).lines().skip(2))
        .containsExactly("3,cancel,0,1,99,100,,,");
  }

  @Test
  void aReplaceCanBePostOnlyOrKeepItsQuantity() throws IOException {
    String orders =
        """
        firm,type,client_order_id,side,price,quantity,target_order_id,post_only,keep_quantity
        0,limit,1,buy,99,100
        1,limit,1,sell,101,30
        1,replace,2,,99,30,1,true
        1,replace,3,,99,30,1
        0,replace,2,,98,100,1,,true
        """;
    assertThat(replayOffline(orders.getBytes(UTF_8)).lines().skip(3))
        .containsExactly(
            "3,reject,1,2,,,,,would_cross",
            "4,cancel,1,1,101,30,,,",
            "4,trade,1,3,99,30,0,1,",
            "5,cancel,0,1,99,70,,,",
            "5,rest,0,2,98,70,,,");
  }

  @ParameterizedTest
  @CsvSource({"2, 3, row 1 (line 2): step is 2", "1, 3, row 2 (line 3): step is 3"})
  void anExportWithMissingStepsIsRefused(int firstStep, int secondStep, String cause) {
    String export =
        "step,epoch,result,%s%d,1,,0,mass_cancel,1%n%d,1,,0,mass_cancel,2%n"
            .formatted(HEADER, firstStep, secondStep);
    assertThatThrownBy(() -> replayOffline(export.getBytes(UTF_8))).hasMessageContaining(cause);
  }

  @Test
  void anExportWithoutItsResultsIsRefused() {
    byte[] export = ("step,epoch," + HEADER + "1,1,0,limit,1,buy,5,1\n").getBytes(UTF_8);
    assertThatThrownBy(() -> replayOffline(export)).hasMessageContaining("column named result");
  }

  @Test
  void aCloseInAnExportCancelsTheDayOrdersOfEachFirm() throws IOException {
    String export =
        """
        step,epoch,firm,type,client_order_id,side,price,quantity,target_order_id,day,result
        1,1,3,limit,1,buy,5,1,,true
        2,1,3,limit,2,buy,5,2,,
        3,1,4,post_only,1,buy,6,3,,true
        4,1,0,control,0,,13,0,0,
        """;
    assertThat(replayOffline(export.getBytes(UTF_8)).lines().skip(4))
        .containsExactly("4,cancel,3,1,5,1,,,", "4,cancel,4,1,6,3,,,");
  }

  @Test
  void anExtraEmptyCellIsAnError() {
    String orders = HEADER.replace(",self_trade_prevention", "") + "1,limit,1,sell,101,1,500,\n";
    assertThatThrownBy(() -> replayOffline(orders.getBytes(UTF_8)))
        .hasMessageContaining("row 1 (line 2): it has 8 cells, but the header has 7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,limit,1,sell,101,1,500                           | row 1 (line 2): cell 7 is 500
          1,limit,1,sell,1,500,10                            | row 1 (line 2): cell 7 is 10
          1,replace,2,101,5,7,1                              | row 1 (line 2): cell 4 is 101
          1,limit,1,buy,5,5 / 1,replace,2,,1,500,10,1        | row 2 (line 3): cell 8 is 1
          1,limit,1,buy,5,5 / 1,limit,2,sell,101,1,500,      | row 2 (line 3): cell 7 is 500
          1,limit,2,sell,101,1,500, / 1,limit,3,buy,5,5      | row 1 (line 2): cell 7 is 500
          """)
  void shiftedCellsInAFileWithShortRowsAreRefused(String rows, String cause) {
    assertThatThrownBy(() -> replayOffline((HEADER + rows.replace('/', '\n')).getBytes(UTF_8)))
        .isInstanceOf(NovaraException.class)
        .hasMessageContainingAll(cause, "the cells may be shifted");
  }

  /** Each row omits as many cells at its end as it has thousands separators. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,limit,1,sell,101,1,500,    | cells 6 and 7 can be the one number 1,500
          1,limit,1,sell,1,500,10,     | cells 5 and 6 can be the one number 1,500
          1,market,1,sell,,25,000,     | cells 6 and 7 can be the one number 25,000
          1,limit,1,sell,5,1,000,000   | cells 6 and 7 can be the one number 1,000
          1,limit,1,sell,101,1,500.0,  | cells 6 and 7 can be the one number 1,500.0
          1,limit,1,sell,101,1,000.00, | cells 6 and 7 can be the one number 1,000.00
          1,limit,1,sell,101,1,500.25, | cells 6 and 7 can be the one number 1,500.25
          1,limit,1,sell,1,500.0,10,   | cells 5 and 6 can be the one number 1,500.0
          1,limit,1,sell,101,+1,500,   | cells 6 and 7 can be the one number +1,500
          1,limit,1,sell,101,1,500,0.0 | cells 6 and 7 can be the one number 1,500
          1,cancel,2,,,,1,500          | cells 7 and 8 can be the one number 1,500
          """)
  void aThousandsSeparatorInTheOnlyShortRowIsRefused(String row, String cause) {
    String header = HEADER.replace("self_trade_prevention", "note");
    assertThatThrownBy(() -> replayOffline((header + row + "\n").getBytes(UTF_8)))
        .isInstanceOf(NovaraException.class)
        .hasMessageContainingAll("row 1 (line 2)", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,limit,1,sell,101,1,7,                             | 1,rest,1,1,101,1,,,
          1,limit,1,sell,101,500.0,0.0,                       | 1,rest,1,1,101,500,,,
          1,limit,1,sell,101,1,7.25                           | 1,rest,1,1,101,1,,,
          1,limit,1,sell,101,1,5000,                          | 1,rest,1,1,101,1,,,
          1,limit,1,sell,101,1,, / 1,limit,2,sell,101,500,0,  | 1,rest,1,1,101,1,,,/2,rest,1,2,101,500,,,
          1,limit,1,sell,101,1,500, / 1,limit,2,sell,101,1,7, | 1,rest,1,1,101,1,,,/2,rest,1,2,101,1,,,
          1,limit,1,sell,101,1,, / 1,cancel,2,sell,101,500,1, | 1,rest,1,1,101,1,,,/2,cancel,1,1,101,1,,,
          """)
  void anUnusedNumberIsIgnoredIfEveryRowIsComplete(String rows, String expectedEvents)
      throws IOException {
    assertThat(replayOffline((HEADER + rows.replace('/', '\n')).getBytes(UTF_8)))
        .endsWith("\n" + expectedEvents.replace('/', '\n') + "\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,limit,2,sell,5,5,,true,     | post_only
          1,limit,2,sell,5,5,,Y,        | post_only
          1,market,2,sell,,5,,TRUE,     | post_only
          1,cancel,2,,,,1,true,         | post_only
          1,limit,2,sell,5,5,,,true     | keep_quantity
          1,post_only,2,sell,5,5,,,true | keep_quantity
          1,reduce,2,,,1,1,,true        | keep_quantity
          1,reduce,2,,,-1,1,,true       | keep_quantity
          1,reduce,2,,,4294967296,1,,true | keep_quantity
          """)
  void anOptionThatTheTypeDoesNotTakeIsRefused(String row, String column) {
    String orders =
        HEADER.replace("self_trade_prevention", "post_only,keep_quantity")
            + "0,post_only,1,buy,5,5,,true,false\n"
            + row;
    assertThatThrownBy(() -> replayOffline(orders.getBytes(UTF_8)))
        .isInstanceOf(NovaraException.class)
        .hasMessageContaining("row 2 (line 3): " + column + " must be false or empty unless type");
  }

  @Test
  void keepsEveryDigitOfTheLargestValues() throws IOException {
    String rows =
        """
        4095,limit,9223372036854775806,buy,2147483647,2147483647
        4095,ioc,9223372036854775807,sell,1,2147483647
        """;
    assertThat(replayOffline((HEADER + rows).getBytes(UTF_8)).lines().skip(1))
        .containsExactly(
            "1,rest,4095,9223372036854775806,2147483647,2147483647,,,",
            "2,trade,4095,9223372036854775807,2147483647,2147483647,4095,9223372036854775806,");
  }

  /** Most line ends are within a quoted cell that looks like rows, so most reads end there. */
  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void rowsAndLinesAreCountedAcrossReads(String lineEnd) throws IOException {
    var orders = new StringBuilder("firm,type,client_order_id,side,price,quantity,\"a\nnote\"\n");
    List<String> expectedLines = new ArrayList<>();
    for (int row = 1; row <= LARGE_ROW_COUNT; row++) {
      orders.append(
          "0,limit,%d,buy,5,1,\"\n1,limit,1,buy,7,7,\n1,limit,2,buy,7,7,\"\n".formatted(row));
      expectedLines.add("%d,rest,0,%d,5,1,,,".formatted(row, row));
    }
    String text = orders.toString().replace("\n", lineEnd);

    assertThat(replayOffline(text.getBytes(UTF_8)).lines().skip(1).toList())
        .isEqualTo(expectedLines);
    assertThatThrownBy(() -> replayOffline((text + "0,stop,1" + lineEnd + text).getBytes(UTF_8)))
        .hasMessageContaining(
            "row %d (line %d): type".formatted(LARGE_ROW_COUNT + 1, 3 * LARGE_ROW_COUNT + 3));
  }

  @Test
  void anUnclosedQuoteOrAnEndlessLineIsRefusedWithinTheRowLimit() {
    String rows = "0,limit,2,buy,5,1\n".repeat(200_000);
    assertThatThrownBy(() -> replayOffline((HEADER + "0,\"limit\n" + rows).getBytes(UTF_8)))
        .hasMessageContainingAll("row 1 (line 2): ", "closing quote");
    assertThatThrownBy(() -> replayOffline((HEADER + rows.replace('\n', ',')).getBytes(UTF_8)))
        .hasMessageEndingWith("a line has more than 1048576 characters");
  }

  @Test
  void aGrowingBookKeepsEveryOrderAndPrintsEachRowOnce() throws IOException {
    int orderCount = 300_000;
    var orders = new StringBuilder(HEADER);
    List<String> expectedLines = new ArrayList<>();
    for (int row = 1; row <= orderCount; row++) {
      orders.append("0,limit,").append(row).append(",buy,5,1\n");
      expectedLines.add(row + ",rest,0," + row + ",5,1,,,");
    }
    orders.append("1,market,1,sell,,1\n");
    expectedLines.add((orderCount + 1) + ",trade,1,1,5,1,0,1,");

    assertThat(replayOffline(orders.toString().getBytes(UTF_8)).lines().skip(1).toList())
        .isEqualTo(expectedLines);
  }

  private String replayOffline(byte[] content) throws IOException {
    var output = new ByteArrayOutputStream();
    var writer = new EventCsvWriter(output);
    try (var steps = new StepFile(directory)) {
      OrderFile.readSteps(Files.write(directory.resolve("orders.csv"), content), steps);
      OfflineReplay.replayInGrowingBook(steps, writer);
    }
    writer.finish();
    return output.toString(UTF_8);
  }

  private static String reverseColumns(String text) {
    return text.lines()
        .map(line -> String.join(",", Arrays.asList(line.split(",", -1)).reversed()))
        .collect(Collectors.joining("\n"));
  }
}
