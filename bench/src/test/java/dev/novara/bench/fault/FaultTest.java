package dev.novara.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.NovaraException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FaultTest {
  @Test
  void parsesEveryField() {
    assertThat(Fault.parseFault("slow-disk:replica2@1000+500"))
        .isEqualTo(
            new Fault(Fault.Action.SLOW_DISK, Fault.Target.REPLICA, 2, 1000, OptionalLong.of(500)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kill:sequencer@2000",
        "pause:guard0@0+1",
        "partition:sequencer@5+5",
        "wipe:replica4@1",
        "kill:client0@1+2"
      })
  void printsAsItIsWritten(String text) {
    assertThat(Fault.parseFault(text)).hasToString(text);
  }

  @ParameterizedTest
  @CsvSource({
    "kill:sequencer, expected ACTION:TARGET@START_MS",
    "kill:sequencer@-1, expected ACTION:TARGET@START_MS",
    "stop:replica0@1, the action must be one of",
    "wipe:sequencer@1, the target of wipe must be one of [replica]",
    "kill:replica@1, have an index",
    "kill:replica5@1, replica0 to replica4",
    "kill:replica0@3000, starts after the phases",
    "kill:guard2@1, the run has 2 guard processes",
    "kill:client1@1, the run has 1 client processes"
  })
  void refusesAnInvalidFault(String text, String reason) {
    assertThatThrownBy(() -> Fault.parseFault(text).checkFault(3000, 2, 0, 1))
        .isInstanceOf(NovaraException.class)
        .hasMessageContainingAll(text, reason);
  }

  @Test
  void aTargetRecoversWhenTheLastOverlappingFaultEnds() {
    List<String> calls = new ArrayList<>();
    var process =
        new ProcessControl() {
          @Override
          public void kill() {
            calls.add("kill");
          }

          @Override
          public void pause() {
            calls.add("pause");
          }

          @Override
          public void resume() {
            calls.add("resume");
          }

          @Override
          public void restart() {
            calls.add("restart");
          }
        };
    var target = new FaultTarget("replica0", process, null);

    target.pauseProcess();
    target.pauseProcess();
    target.resumeProcess();
    target.killProcess(() -> {});
    target.killProcess(() -> calls.add("wipe"));
    target.restartProcess();
    assertThat(calls).containsExactly("pause", "pause", "kill", "kill", "wipe");

    target.restartProcess();
    target.resumeProcess();
    assertThat(calls).endsWith("wipe", "restart", "resume");
  }
}
