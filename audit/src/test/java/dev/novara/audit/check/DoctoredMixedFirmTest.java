package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.fix.BinaryTrader.Result;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.record.Request;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Firm 5 buys 10 over FIX. Its binary client reduces that order by 2, and buys 6 under a large id.
 * Firm 0 fills the first order and 1 of the second, which the binary client then reduces by 2.
 */
class DoctoredMixedFirmTest {
  private static final long LARGE_ID = 1_800_000_000_000_000_000L;
  private static final List<Request> LOG =
      List.of(
          new Request(5, OrderType.LIMIT, OrderFlags.BUY, 1, 0, 100, 10),
          new Request(5, OrderType.REDUCE, 0, 2, 1, 0, 2),
          new Request(5, OrderType.LIMIT, OrderFlags.BUY, LARGE_ID, 0, 100, 6),
          new Request(0, OrderType.IOC, OrderFlags.SELL, 1, 0, 100, 9),
          new Request(5, OrderType.REDUCE, 0, LARGE_ID + 1, LARGE_ID, 0, 2));

  private final List<Result> results =
      new ArrayList<>(
          List.of(
              new Result(2, LOG.get(1), ResultCode.ACCEPTED),
              new Result(3, LOG.get(2), ResultCode.RESTING),
              new Result(5, LOG.get(4), ResultCode.ACCEPTED)));
  private final List<String> reports =
      new ArrayList<>(
          List.of(
              "35=8|11=A|1=X|37=1|198=1|17=1-a|150=0|39=0|14=0|151=10",
              "35=8|11=A|1=X|37=1|198=1|17=2-a|150=D|39=0|38=8|14=0|151=8",
              "35=8|11=A|1=X|37=1|198=1|17=4-a|150=F|39=2|14=8|151=0|31=100|32=8|851=1",
              "35=8|198=" + LARGE_ID + "|17=4-b|150=F|39=1|54=1|14=1|151=5|31=100|32=1|851=1",
              "35=8|198=" + LARGE_ID + "|17=5-a|150=D|39=1|54=1|14=1|151=3"));

  @Test
  void acceptsTheCorrectRecord() {
    assertThat(checkRecord()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void rejectsALostReport(int index) {
    reports.remove(index);
    assertThat(checkRecord()).containsExactly(Promise.FIX);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void rejectsARepeatedReport(int index) {
    reports.add(reports.get(index));
    assertThat(checkRecord()).containsExactly(Promise.FIX);
  }

  @ParameterizedTest
  @CsvSource({
    // The FIX order's fill loses a label, and the binary order's gets one.
    "2, |1=X, ''",
    "2, |11=A, ''",
    "2, 11=A, 11=B",
    "3, 35=8, 35=8|1=X",
    "3, 35=8, 35=8|11=A|37=1",
    "3, 198=18, 198=17",
    "3, 31=100, 31=10000",
    "3, 54=1, 54=2",
    "3, 151=5, 151=0",
    "3, 14=1, 14=9",
    "3, 39=1, 39=2",
    "4, 151=3, 151=5"
  })
  void rejectsAChangedField(int index, String field, String changedField) {
    reports.set(index, reports.get(index).replace(field, changedField));
    assertThat(checkRecord()).containsExactly(Promise.FIX);
  }

  @Test
  void rejectsAResultThatDiffersFromTheLog() {
    results.set(1, new Result(3, LOG.get(2), ResultCode.FILLED));
    assertThat(checkRecord()).containsExactly(Promise.FIX);
  }

  @Test
  void rejectsAResultThatTheLogLacks() {
    results.add(new Result(6, LOG.get(4), ResultCode.DUPLICATE_ID));
    assertThat(checkRecord()).containsExactly(Promise.FIX);
  }

  @Test
  void rejectsAnOrderThatWasAppliedWithoutAFinalResult() {
    results.remove(1);
    assertThat(checkRecord()).containsExactly(Promise.FIX);
  }

  private Set<Promise> checkRecord() {
    var findings = new Findings();
    var record =
        new FixRecord(
            5,
            List.of(FixMessage.parse("35=D|11=A|1=X|54=1|44=100|38=10")),
            reports.stream().map(FixMessage::parse).toList(),
            List.of());
    var history = new RunHistory();
    history.addFixRecords(List.of(record), 1);
    history.binaryResults.put(5, results);
    var checker = new FixChecker(record, history.fixPeriods.getFirst(), history, findings);
    var book = new ReferenceBook(100, 6);
    for (int index = 0; index < LOG.size(); index++) {
      checker.accept(new LogStep(index + 1, 1, LOG.get(index), book.apply(LOG.get(index))));
    }
    checker.finish(book.getOpenOrders(5));
    return findings.getBrokenPromises();
  }
}
