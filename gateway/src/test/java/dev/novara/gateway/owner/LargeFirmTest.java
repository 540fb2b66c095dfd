package dev.novara.gateway.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.MemoryTable;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.gateway.orders.OpenOrderIndex;
import org.junit.jupiter.api.Test;

final class LargeFirmTest {
  private static final int ORDER_COUNT = 5 * OpenOrderIndex.PAGE_ORDER_COUNT / 2;

  private final FixSimulation simulation = new FixSimulation(1);
  private final SimulatedFirm firm = simulation.createFirm(1);

  @Test
  void aLogonLoadsOnePageOfOrdersInEachDutyCycle() {
    simulation.logOn(firm, 0, "");
    for (int index = 0; index < ORDER_COUNT; index++) {
      firm.send("35=D 54=2 44=100 38=10 11=" + index);
      simulation.tick();
    }
    simulation.runUntil(() -> firm.reports.size() == ORDER_COUNT);
    firm.logOut();
    simulation.runFor(2000);
    firm.reports.clear();

    takeReadCount();
    firm.connect(simulation.gateways[0], "");
    int totalCount = 0;
    for (int tick = 0; tick < 100 && !firm.isLoggedOn(); tick++) {
      simulation.tick();
      int readCount = takeReadCount();
      assertThat(readCount).isLessThanOrEqualTo(OpenOrderIndex.PAGE_ORDER_COUNT);
      totalCount += readCount;
    }

    assertThat(totalCount).isEqualTo(ORDER_COUNT);
    simulation.exchange(firm, "35=F 11=a 41=0 54=2", "150=4");
    simulation.exchange(firm, "35=F 11=b 41=" + (ORDER_COUNT - 1) + " 54=2", "150=4");
  }

  private int takeReadCount() {
    return simulation.gateways[0].tables.stream().mapToInt(MemoryTable::takeReadCount).sum();
  }
}
