package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.OpenOrders;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Firm 5 buys 10, of which 3 fill, and raises the total to 12. A second replace is rejected. */
class DoctoredFixRecordTest {
  private static final List<String> REQUESTS =
      List.of(
          "35=D|11=A|54=1|44=100|38=10",
          "35=G|11=B|41=A|54=1|44=101|38=12",
          "35=G|11=C|41=A|54=1|44=90|38=5");

  private final List<String> reports =
      new ArrayList<>(
          List.of(
              "35=8|11=A|37=1|198=1|17=a|150=0|39=0|14=0|151=10",
              "35=8|11=A|37=1|198=1|17=2-b|150=F|39=1|14=3|151=7|31=100|32=3|851=1",
              "35=8|11=B|37=1|198=2|17=c|150=5|39=1|14=3|151=9",
              "35=9|11=C|41=B|37=1|39=1"));
  private List<OpenOrders.Order> restingOrders =
      List.of(new OpenOrders.Order(2, OrderFlags.BUY, 101, 9));

  private long lastKeptStep = Long.MAX_VALUE;
  private long confirmedCount;

  @Test
  void acceptsTheCorrectReports() {
    assertThat(checkReports()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void rejectsALostReport(int index) {
    reports.remove(index);
    assertThat(checkReports()).containsExactly(Promise.FIX);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // A live order is reported as rejected, for a duplicate and for a replace.
        "35=8|11=A|37=NONE|17=d|150=8|39=8|14=0|151=0",
        "35=9|11=C|41=A|37=NONE|39=8",
        // A resent order is accepted again.
        "35=8|11=A|37=2|198=3|17=d|150=0|39=0|14=0|151=10",
        // An ExecID is repeated.
        "35=8|11=X|37=NONE|17=a|150=8|39=8|14=0|151=0",
        // A fill, and a cancel, that the log lacks.
        "35=8|11=B|37=1|198=2|17=3-d|150=F|39=1|14=4|151=8|31=101|32=1|851=1",
        "35=8|11=B|37=1|198=2|17=d|150=4|39=4|14=3|151=0"
      })
  void rejectsAFalseReport(String report) {
    reports.add(report);
    assertThat(checkReports()).containsExactly(Promise.FIX);
  }

  @Test
  void acceptsARepeatedFillOnlyWithPossResend() {
    reports.add("RESET");
    reports.add(reports.get(1) + "|97=Y");
    assertThat(checkReports()).isEmpty();
    reports.add(reports.get(1));
    assertThat(checkReports()).containsExactly(Promise.FIX);
  }

  /** A number repeats that report with PossResend, and a name is the kind of a Logon. */
  @ParameterizedTest
  @ValueSource(
      strings = {"RESET 0 1 2 3", "PLAIN RESET 3", "RESET 1 RESET 1 2", "RESET 1 CONFIRMING 2 3"})
  void acceptsTheRepeatsOfAReset(String sequence) {
    addRepeats(sequence);
    assertThat(checkReports()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1",
        "3",
        "PLAIN 1",
        "RESET 1 1",
        "RESET 3 3",
        "CONFIRMING RESET 1",
        "RESET 1 CONFIRMING RESET 1",
        "RESET 35=8|11=X|37=NONE|17=d|150=8|39=8|14=0|151=0 1"
      })
  void rejectsAnyOtherRepeatWithPossResend(String sequence) {
    addRepeats(sequence);
    assertThat(checkReports()).containsExactly(Promise.FIX);
  }

  @Test
  void rejectsTheRepeatOfAReportThatAHeartbeatHasConfirmed() {
    addRepeats("RESET 1 2 3");
    confirmedCount = 1;
    assertThat(checkReports()).isEmpty();
    confirmedCount = 2;
    assertThat(checkReports()).containsExactly(Promise.FIX);
  }

  @Test
  void rejectsARepeatWithoutPossResendAfterAReset() {
    reports.addAll(List.of("RESET", reports.get(1)));
    assertThat(checkReports()).containsExactly(Promise.FIX);
  }

  @Test
  void rejectsAStaleStatusReportThatAResetRepeats() {
    reports.add(1, "35=8|11=A|37=1|198=1|17=0|150=I|39=0|14=0|151=10");
    assertThat(checkReports()).isEmpty();
    addRepeats("RESET 1");
    assertThat(checkReports()).containsExactly(Promise.FIX);
  }

  @Test
  void rejectsARejectedReplaceThatChangedTheOrder() {
    restingOrders = List.of(new OpenOrders.Order(2, OrderFlags.BUY, 101, 2));
    assertThat(checkReports()).containsExactly(Promise.FIX);
  }

  @Test
  void acceptsAFillThatTheLogLacksOnlyIfARestoreRemovedItsStep() {
    reports.add("35=8|11=B|37=1|198=2|17=3-d|150=F|39=1|14=4|151=8|31=101|32=1|851=1");
    lastKeptStep = 2;
    assertThat(checkReports()).isEmpty();
    lastKeptStep = 3;
    assertThat(checkReports()).containsExactly(Promise.FIX);
  }

  private void addRepeats(String sequence) {
    for (String token : sequence.split(" ", 0)) {
      reports.add(token.length() == 1 ? reports.get(Integer.parseInt(token)) + "|97=Y" : token);
    }
  }

  private Set<Promise> checkReports() {
    var findings = new Findings();
    var record = new FixRecord(5, new ArrayList<>(), new ArrayList<>(), List.of());
    REQUESTS.forEach(text -> record.requests().add(FixMessage.parse(text)));
    for (String text : reports) {
      if (text.contains("=")) {
        record.reports().add(FixMessage.parse(text));
      } else {
        record.addLogon(0, 0, FixRecord.LogonKind.valueOf(text), 0, confirmedCount);
      }
    }
    var history = new RunHistory();
    history.addFixRecords(List.of(record), 1);
    history.addRestore(0, lastKeptStep, 0);
    var checker = new FixChecker(record, history.fixPeriods.getFirst(), history, findings);
    var trade = new Event(Event.TRADE, 0, 1, 5, 1, OrderFlags.BUY, 100, 3);
    checker.accept(
        new LogStep(
            2, 1, CorrectHistory.SELL, new Outcome(ResultCode.FILLED, 3, 0, List.of(trade))));
    checker.finish(restingOrders);
    return findings.getBrokenPromises();
  }
}
