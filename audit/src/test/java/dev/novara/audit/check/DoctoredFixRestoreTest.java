package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.fix.FixRecord.LogonKind;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Firm 5 buys 10, and has fills at steps 2 and 3. A restore keeps step 2. The order then has a fill
 * at step 3, and is canceled at step 4.
 */
class DoctoredFixRestoreTest {
  private static final String KEPT_FILL = "35=8|11=A|198=1|17=2-a|150=F|31=100|32=3";
  private static final String LOST_FILL = "35=8|11=A|198=1|17=3-a|150=F|31=100|32=1";

  private final List<String> reports =
      new ArrayList<>(
          List.of(
              KEPT_FILL + "|97=Y",
              "35=8|11=A|198=1|17=3-b|150=F|31=100|32=2|97=Y",
              "35=8|11=A|198=1|17=4-b|150=4|97=Y"));
  private LogonKind logonKind = LogonKind.RESET;

  @Test
  void acceptsTheCorrectReports() {
    assertThat(checkReports()).isEmpty();
  }

  @Test
  void rejectsALogonWithoutAReset() {
    logonKind = LogonKind.PLAIN;
    assertThat(checkReports()).containsExactly(Promise.RESTORE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void rejectsALostReportOfAStepAfterTheRestore(int index) {
    reports.remove(index);
    assertThat(checkReports()).containsExactly(Promise.RESTORE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        KEPT_FILL,
        // The kept fill has another ExecID, or another quantity.
        "35=8|11=A|198=1|17=2-b|150=F|31=100|32=3|97=Y",
        "35=8|11=A|198=1|17=2-a|150=F|31=100|32=4|97=Y",
        // The new fill has the ExecID of the lost one, or is reported twice.
        "35=8|11=A|198=1|17=3-a|150=F|31=100|32=2|97=Y",
        "35=8|11=A|198=1|17=3-b|150=F|31=100|32=2|97=Y",
        // The lost fill is reported again.
        LOST_FILL + "|97=Y"
      })
  void rejectsAFalseReportOfAnEarlierOrder(String report) {
    reports.set(0, report);
    assertThat(checkReports()).containsExactly(Promise.RESTORE);
  }

  private Set<Promise> checkReports() {
    FixRecord earlier = createRecord(LogonKind.PLAIN, List.of(KEPT_FILL, LOST_FILL));
    earlier.requests().add(FixMessage.parse("35=D|11=A|54=1|44=100|38=10"));
    FixRecord record = createRecord(logonKind, reports);
    var history = new RunHistory();
    history.addFixRecords(List.of(earlier), 1);
    history.addRestore(0, 2, 3);
    history.addFixRecords(List.of(record), 5);
    var findings = new Findings();
    var checker = new FixChecker(record, history.fixPeriods.getLast(), history, findings);
    checker.accept(createStep(2, Event.TRADE, 3));
    checker.accept(createStep(3, Event.TRADE, 2));
    checker.accept(createStep(4, Event.REMOVAL, 5));
    checker.finish(List.of());
    return findings.getBrokenPromises();
  }

  private static FixRecord createRecord(LogonKind logonKind, List<String> reports) {
    var record = new FixRecord(5, new ArrayList<>(), new ArrayList<>(), List.of());
    record.addLogon(0, 0, logonKind, 0);
    reports.forEach(text -> record.reports().add(FixMessage.parse(text)));
    return record;
  }

  private static LogStep createStep(long step, int eventKind, int quantity) {
    var event = new Event(eventKind, 0, 1, 5, 1, OrderFlags.BUY, 100, quantity);
    return new LogStep(
        step, 1, CorrectHistory.SELL, new Outcome(ResultCode.FILLED, quantity, 0, List.of(event)));
  }
}
