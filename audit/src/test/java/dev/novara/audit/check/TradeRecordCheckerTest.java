package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TradeRecordCheckerTest {
  private static final String HEADER =
      "step,price,quantity,taker_firm,maker_firm,trade_id,taker_account,taker_cl_ord_id,maker_account,maker_cl_ord_id\n";
  private static final String ROW = "9,100,5,0,2,9-1-a,,,NEW,second\n";

  @Test
  void acceptsARowThatEqualsItsReport() throws Exception {
    assertThat(checkRows(ROW, ROW)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"NEW,OLD", "second,first", "'NEW,second',','", "100,101", "9-1-a,9-2-a"})
  void rejectsAWrongCellInEitherRange(String cell, String wrongCell) throws Exception {
    assertThat(checkRows(ROW.replace(cell, wrongCell), ROW)).containsExactly(Promise.FIX);
    assertThat(checkRows(ROW, ROW.replace(cell, wrongCell))).containsExactly(Promise.FIX);
  }

  @Test
  void rejectsAMissingRow() throws Exception {
    assertThat(checkRows("", "")).containsExactly(Promise.FIX);
  }

  private static Set<Promise> checkRows(String allRows, String laterRows) throws Exception {
    FixMessage report =
        FixMessage.parse(
            "35=8|150=F|17=9-1-a-M|527=9-1-a|851=1|31=100|32=5|1=NEW|11=second|"
                .replace('|', '\u0001'));
    var history = new RunHistory();
    history.addFixRecords(List.of(new FixRecord(2, List.of(), List.of(report), List.of())), 1);
    var findings = new Findings();
    TradeRecordChecker.checkTrades(
        history, (_, firstStep) -> HEADER + (firstStep == 1 ? allRows : laterRows), findings);
    return Set.copyOf(findings.getBrokenPromises());
  }
}
