package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.simulator.GatewayService.Bind;
import dev.novara.simulator.GatewayService.Bound;
import dev.novara.simulator.GatewayService.Close;
import dev.novara.simulator.GatewayService.Connection;
import dev.novara.simulator.GatewayService.Notice;
import dev.novara.simulator.GatewayService.Unbound;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two gateways that are restarted in turn with a new tick size. */
class TickSizeScenarioTest {
  private static final int FIRM = 2;

  private final Cluster cluster =
      new Cluster(
          new Environment(
              new Scheduler(),
              new SplittableRandom(1),
              Profile.createSteady(Scenario.TWO_HOSTS, Scenario.NO_SNAPSHOTS, false, 1),
              new Coverage(),
              null));
  private final RemoteTrading remote = new RemoteTrading(cluster, 1, 0);
  private final GatewayService firstGateway = remote.gateways.getFirst();
  private final GatewayService secondGateway = remote.gateways.getLast();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void theLogHasOneTickSizeWhichChangesAfterTheLastGatewayOfTheOldOne() {
    cluster.clients.forEach(Service::disable);
    remote.firms.forEach(firm -> firm.setPolling(false));
    restartGateway(firstGateway, "1");
    restartGateway(secondGateway, "1");
    assertThat(bindFirm(firstGateway, BindMode.TAKE_OVER)).isInstanceOf(Bound.class);

    restartGateway(firstGateway, "0.01");
    assertThat(bindFirm(firstGateway, BindMode.TAKE_OVER))
        .isEqualTo(new Unbound(UnbindCause.TICK_SIZE_DIFFERS, 0));
    assertThat(bindFirm(firstGateway, null)).isInstanceOf(Bound.class);
    assertThat(bindFirm(secondGateway, BindMode.TAKE_OVER)).isInstanceOf(Bound.class);
    assertThat(listChanges()).containsExactly("set_tick_size tick_size=1");

    secondGateway.disable();
    cluster.runFor(100 * MILLISECOND);
    assertThat(bindFirm(firstGateway, null)).isInstanceOf(Bound.class);
    assertThat(listChanges()).hasSize(2).endsWith("set_tick_size tick_size=0.01");

    secondGateway.enable();
    cluster.runFor(200 * MILLISECOND);
    assertThat(bindFirm(secondGateway, BindMode.TAKE_OVER))
        .isEqualTo(new Unbound(UnbindCause.TICK_SIZE_DIFFERS, 0));
    assertThat(bindFirm(firstGateway, BindMode.TAKE_OVER)).isInstanceOf(Bound.class);
    assertThat(listChanges()).hasSize(2);
  }

  private void restartGateway(GatewayService gateway, String tickSize) {
    gateway.disable();
    gateway.tickSize = new BigDecimal(tickSize);
    gateway.enable();
    cluster.runFor(200 * MILLISECOND);
  }

  /** Binds as a FIX session, or without {@code mode} as a binary client, and releases the firm. */
  private Notice bindFirm(GatewayService gateway, BindMode mode) {
    Connection connection = gateway.connect(FIRM);
    Notice notice = exchangeBind(connection, new Bind(1, 0, 0, mode));
    if (notice instanceof Unbound(UnbindCause cause, long challenge)
        && cause == UnbindCause.CHALLENGE) {
      notice = exchangeBind(connection, new Bind(1, challenge, 0, mode));
    }
    connection.commands.add(new Close());
    cluster.runFor(20 * MILLISECOND);
    return notice;
  }

  private Notice exchangeBind(Connection connection, Bind bind) {
    connection.commands.add(bind);
    cluster.waitUntil("the gateway answers", () -> !connection.notices.isEmpty());
    return connection.notices.remove();
  }

  private List<String> listChanges() {
    return LongStream.rangeClosed(1, cluster.finalLog.getLastStep())
        .mapToObj(step -> cluster.finalLog.getStep(step).input())
        .map(
            input ->
                ControlStep.decode(input.header(), input.targetOrderId(), input.priceQuantity()))
        .filter(control -> control != null && control.kind() == ControlKind.SET_TICK_SIZE)
        .map(ControlStep::formatAction)
        .toList();
  }
}
