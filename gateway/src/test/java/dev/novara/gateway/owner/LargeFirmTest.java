package dev.novara.gateway.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.cache.FirmCache;
import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.MemoryTable;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.gateway.orders.OpenOrderIndex;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderFlags;
import java.util.Arrays;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogonStoresAnotherProgramsOrdersInPages(boolean isGatewayLost) {
    ModelVenue venue = simulation.venue;
    int orderCount = 7 * OpenOrderIndex.PAGE_ORDER_COUNT;
    for (int index = 0; index < orderCount; index++) {
      venue.enterOrder(firm.number, 0, OrderFlags.SELL, 100, 10);
    }
    simulation.runFor(100);
    Arrays.stream(simulation.gateways).forEach(gateway -> gateway.orderPageSize = orderCount);

    firm.connect(simulation.gateways[1], "");
    simulation.runUntil(() -> countChanges() >= OpenOrderIndex.PAGE_ORDER_COUNT);
    // No page may accumulate while the owner can start no further commit.
    venue.isFinalityStalled = true;
    simulation.runFor(20);
    venue.isFinalityStalled = false;
    if (isGatewayLost) {
      simulation.restartGateway(1);
      assertThat(countChanges()).isLessThan(orderCount);
      simulation.logOn(firm, 0, "");
    }
    simulation.runUntil(firm::isLoggedOn);

    assertThat(venue.listCommitSizes(firm.number))
        .allMatch(size -> size < OpenOrderIndex.PAGE_ORDER_COUNT + 100);
    venue.enterOrder(2, 0, OrderFlags.BUY, 100, 10 * orderCount);
    simulation.runUntil(() -> firm.reports.size() == orderCount);
    String[] fills = Collections.nCopies(orderCount, "150=F 11= 38=10 39=2").toArray(String[]::new);
    simulation.expectReports(firm, fills);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterLogonComparesAnotherProgramsOrdersInPages(boolean resetsIds) {
    ModelVenue venue = simulation.venue;
    for (int index = 0; index < ORDER_COUNT; index++) {
      venue.enterOrder(firm.number, 0, OrderFlags.SELL, 100, 10);
    }
    simulation.logOn(firm, 0, "");
    firm.logOut();
    simulation.runFor(2000);
    venue.bindOtherProgram(firm.number, 0);
    for (int index = 0; index <= FirmCache.MAX_FOREIGN_PART_COUNT; index++) {
      venue.enterOrder(firm.number, -venue.getLastStep(), OrderFlags.SELL, 100, 1);
    }
    if (resetsIds) {
      venue.addControl(firm.number, ControlKind.RESET_IDS, 0);
    } else {
      venue.enterOrder(2, 0, OrderFlags.BUY, 100, 10 * (ORDER_COUNT - 1) + 3);
    }
    simulation.runFor(1000);

    takeReadCount();
    firm.connect(simulation.gateways[0], "");
    simulation.runUntil(
        () -> {
          assertThat(takeReadCount()).isLessThanOrEqualTo(OpenOrderIndex.PAGE_ORDER_COUNT);
          return firm.isLoggedOn();
        });

    assertThat(venue.listCommitSizes(firm.number))
        .allMatch(size -> size < OpenOrderIndex.PAGE_ORDER_COUNT + 100);
    if (!resetsIds) {
      simulation.runFor(100);
      firm.reports.clear();
      venue.enterOrder(2, 0, OrderFlags.BUY, 100, 2);
      simulation.expectReports(firm, "150=F 11= 32=2 151=5");
    }
  }

  private int countChanges() {
    return simulation.venue.listCommitSizes(firm.number).stream().mapToInt(size -> size).sum();
  }

  private int takeReadCount() {
    return simulation.gateways[0].tables.stream().mapToInt(MemoryTable::takeReadCount).sum();
  }
}
