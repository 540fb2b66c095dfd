package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.check.MemberChecker.Change;
import dev.novara.audit.check.MemberChecker.Role;
import dev.novara.audit.record.Request;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sequencer 0 logs an order of the gateways' firm 5. Sequencer 1 then logs that firm's cancel on
 * disconnect, and an order of a lane.
 */
class DoctoredMemberChangeTest {
  private static final Map<String, Long> CURRENT_VERSIONS = Map.of("replica0", 2L, "gateway1", 2L);

  @ParameterizedTest
  @CsvSource({"GATEWAY, 1, 1, 1", "SEQUENCER, 0, 1, 3", "SEQUENCER, 1, 1, 3", "REPLICA, 4, 2, 3"})
  void acceptsAServerThatHasServed(Role role, int index, long firstStep, long lastStep) {
    assertThat(checkChange(new Change("", role, index, 2, CURRENT_VERSIONS, firstStep, lastStep)))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"GATEWAY, 1, 2, 3", "SEQUENCER, 0, 2, 3", "SEQUENCER, 1, 1, 2", "REPLICA, 4, 2, 2"})
  void rejectsAServerWithoutARequest(Role role, int index, long firstStep, long lastStep) {
    assertThat(checkChange(new Change("", role, index, 2, CURRENT_VERSIONS, firstStep, lastStep)))
        .containsExactly(Promise.MEMBERS);
  }

  @Test
  void rejectsAServerWithAnOldList() {
    Map<String, Long> versions = Map.of("replica0", 2L, "gateway1", 1L);
    assertThat(checkChange(new Change("", Role.REPLICA, 0, 2, versions, 1, 3)))
        .containsExactly(Promise.MEMBERS);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, true", "true, 1, false", "false, 0, false"})
  void onlyAMemberCommandMayAddAFirmAndOnlyFirm0(
      boolean hasMemberCommands, int firm, boolean isAccepted) {
    var findings = new Findings();
    var checker = new ControlChecker(Map.of(), List.of(), Set.of(), findings);
    if (hasMemberCommands) {
      checker.permitFlushProbes();
    }
    checker.checkControl(2, ControlStep.create(ControlKind.ADD_FIRM, firm));
    assertThat(findings.getBrokenPromises())
        .isEqualTo(isAccepted ? Set.of() : Set.of(Promise.CONTROLS));
  }

  private static Set<Promise> checkChange(Change change) {
    var findings = new Findings();
    var checker = new MemberChecker(List.of(change), 2, firm -> firm == 5, findings);
    checker.accept(createStep(1, 1, 5, OrderType.LIMIT));
    checker.accept(createStep(2, 2, 5, OrderType.DISCONNECT_CANCEL));
    checker.accept(createStep(3, 2, 0, OrderType.LIMIT));
    checker.finish();
    return findings.getBrokenPromises();
  }

  private static LogStep createStep(long step, int epoch, int firm, int type) {
    return new LogStep(
        step,
        epoch,
        new Request(firm, type, 0, step, 0, 100, 1),
        new Outcome(ResultCode.ACCEPTED, 0, 0, List.of()));
  }
}
