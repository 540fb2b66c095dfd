package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.fix.DropCopyRecord;
import dev.novara.audit.fix.DropCopyRecord.Session;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Firm 5 buys as the maker in step 2, and trades with itself in step 4. */
class DoctoredDropCopyTest {
  private static final String TIME = "|60=19700101-00:00:01.000";
  private static final List<String> COPIES =
      List.of(
          "35=AE|571=2-a-M|17=2-a-M|527=2-a|37=1|54=1|31=100|32=3" + TIME,
          "35=AE|571=4-a-M|17=4-a-M|527=4-a|37=1|54=1|31=100|32=2" + TIME,
          "35=AE|571=4-a-T|17=4-a-T|527=4-a|37=7|54=2|31=100|32=2" + TIME);

  private String executionReport = "35=8|150=F|17=2-a-M|527=2-a|198=1|54=1|31=100|32=3|851=1";
  private UnaryOperator<String> editor = UnaryOperator.identity();

  /** A session is its requested step, the step of its reply, and the indexes of its copies. */
  @ParameterizedTest
  @ValueSource(strings = {"1 1 0 1 2", "1 1 0 1, 4 4 1 2", "0 3 1, 0 5, 2 2 0 1 2"})
  void acceptsSessionsWithoutAGap(String sessions) {
    assertThat(checkSessions(sessions)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // No session has the last copy, or the first.
        "1 1 0 1",
        "0 3 1 2",
        // A session omits, repeats or reorders a copy that another has correctly.
        "1 1 0 1 2, 1 1 0 2",
        "1 1 0 1 2, 4 4 2",
        "1 1 0 1 2, 1 1 0 0",
        "1 1 0 1 2, 4 4 1 2 2",
        "1 1 0 1 2, 4 4 2 1",
        // It starts before or after the requested step.
        "1 1 0 1 2, 3 3 0 1",
        "1 1 0 1 2, 2 4 1 2"
      })
  void rejectsAnyOtherSessions(String sessions) {
    assertThat(checkSessions(sessions)).containsExactly(Promise.DROP_COPY);
  }

  @ParameterizedTest
  @CsvSource({
    "31=100, 31=10000",
    "32=2, 32=1",
    "54=2, 54=1",
    "37=7, 37=1",
    "01.000, 01.001",
    "571=4-a-T, 571=4-a-M",
    "527=2-a, 527=2-b",
    "=2-a-M, =2-b-M",
    "34=3, 34=4"
  })
  void rejectsAChangedField(String field, String changedField) {
    editor = text -> text.replace(field, changedField);
    assertThat(checkSessions("1 1 0 1 2")).containsExactly(Promise.DROP_COPY);
  }

  @Test
  void rejectsARepeatWithAnotherExecId() {
    editor = text -> text.endsWith("|34=2") ? text.replace("4-a", "4-b") : text;
    assertThat(checkSessions("1 1 0 1 2, 4 4 1")).containsExactly(Promise.DROP_COPY);
  }

  @Test
  void rejectsAnExecIdThatTheTradingSessionHasForAnotherFill() {
    executionReport = executionReport.replace("198=1", "198=2");
    assertThat(checkSessions("1 1 0 1 2")).containsExactly(Promise.DROP_COPY);
  }

  private Set<Promise> checkSessions(String sessions) {
    var findings = new Findings();
    var record = new DropCopyRecord(5, new ArrayList<>());
    for (String session : sessions.split(", ", 0)) {
      String[] numbers = session.split(" ", 0);
      List<FixMessage> messages =
          new ArrayList<>(List.of(FixMessage.parse("35=A|34=1|7007=" + numbers[1])));
      for (int index = 2; index < numbers.length; index++) {
        String copy = COPIES.get(Integer.parseInt(numbers[index]));
        messages.add(FixMessage.parse(editor.apply(copy + "|34=" + index)));
      }
      record.sessions().add(new Session(Long.parseLong(numbers[0]), messages));
    }
    var fixRecord =
        new FixRecord(5, List.of(), List.of(FixMessage.parse(executionReport + TIME)), List.of());
    var checker = new DropCopyChecker(record, List.of(fixRecord), findings);
    checker.accept(createStep(2, new Event(Event.TRADE, 0, 1, 5, 1, OrderFlags.BUY, 100, 3)));
    checker.accept(createStep(3, new Event(Event.TRADE, 0, 2, 6, 1, OrderFlags.BUY, 101, 1)));
    checker.accept(createStep(4, new Event(Event.TRADE, 5, 7, 5, 1, OrderFlags.BUY, 100, 2)));
    checker.finish();
    return findings.getBrokenPromises();
  }

  private static LogStep createStep(long step, Event trade) {
    var outcome = new Outcome(ResultCode.FILLED, trade.quantity(), 0, List.of(trade));
    return new LogStep(step, 1, 1_000_000, CorrectHistory.SELL, outcome);
  }
}
