package dev.novara.gateway.owner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Table;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A record of the log that the gateways cannot decode. */
final class InvalidRecordTest {
  private final FixSimulation simulation = new FixSimulation(1);

  static Stream<byte[]> listInvalidRecords() {
    return Stream.of(
        new byte[] {0, 1, 3, 0, 0, 0, 9, 1},
        new byte[] {0, 2, 3, 0},
        encodeRecord(new Key(Table.OPEN_ORDER, 1L), "{\"unknownField\":1}"),
        encodeRecord(new Key(Table.COUNTER, "logon_count"), "x"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidRecords")
  void itFailsOnlyItsFirmAlsoAfterARestart(byte[] record) {
    SimulatedFirm failedFirm = simulation.createFirm(1);
    SimulatedFirm otherFirm = simulation.createFirm(4);
    simulation.logOn(otherFirm, 0, "");
    simulation.venue.addRecord(failedFirm.number, record);
    simulation.exchange(otherFirm, "35=D 11=a 54=2 44=100 38=1", "150=0");
    simulation.runFor(1000);

    for (int count = 0; count < 2; count++) {
      failedFirm.connect(simulation.gateways[0], " 141=Y");
      simulation.runUntil(() -> !failedFirm.isConnected() || failedFirm.isLoggedOn());
      assertThat(failedFirm.isLoggedOn()).isFalse();
      assertThat(simulation.gateways[0].counters.getCounter("fix_invalid_states_total").get())
          .isEqualTo(1);
      simulation.exchange(otherFirm, "35=H 11=a 54=2", "150=I 39=0");
      simulation.restartGateway(0);
      simulation.logOn(otherFirm, 0, "");
    }
  }

  private static byte[] encodeRecord(Key key, String value) {
    return new CommitCodec()
        .encodeCommit(new Commit(0, 1, 0, 0, Map.of(key, value.getBytes(UTF_8))))
        .getFirst();
  }
}
