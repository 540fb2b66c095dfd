package dev.novara.gateway.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.FixMessages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** Two production gateways between simulated firms and a {@link ModelVenue}, on a manual clock. */
public final class FixSimulation {
  public static final long TICK_NANOS = 1_000_000;

  public final ModelVenue venue = new ModelVenue();
  public final ModelGateway[] gateways = new ModelGateway[2];
  public final boolean[] isPaused = new boolean[2];
  public final List<SimulatedFirm> firms = new ArrayList<>();
  public final Random random;

  /** Whether finality, the links and the feeds advance by random amounts. */
  public boolean hasRandomDelays;

  public FixSimulation(long seed) {
    random = new Random(seed);
    Arrays.setAll(
        gateways, _ -> new ModelGateway(venue, ModelGateway.createEmptyTables(), random, false));
  }

  public SimulatedFirm createFirm(int number) {
    firms.add(new SimulatedFirm(venue, number));
    return firms.getLast();
  }

  public void tick() {
    venue.clock.advance(TICK_NANOS);
    venue.runCycle(hasRandomDelays ? chooseOpenStep() : Integer.MAX_VALUE);
    for (int index = 0; index < gateways.length; index++) {
      if (!isPaused[index]) {
        gateways[index].batchSize =
            hasRandomDelays && random.nextBoolean() ? random.nextInt(4) : 1000;
        gateways[index].runCycle();
      }
    }
    firms.forEach(SimulatedFirm::poll);
  }

  /** Returns the final step or a later one. */
  public int chooseOpenStep() {
    return random.nextInt(venue.finalStep, venue.getLastStep() + 1);
  }

  public void runFor(long millis) {
    for (long count = millis * 1_000_000 / TICK_NANOS; count > 0; count--) {
      tick();
    }
  }

  /** Returns the count of ticks. */
  public int runUntil(BooleanSupplier condition) {
    int tickCount = 0;
    for (; !condition.getAsBoolean(); tickCount++) {
      assertThat(tickCount).as("ticks").isLessThan(20_000);
      tick();
    }
    return tickCount;
  }

  /** Kills a gateway, and starts one on {@code tables}. Its connections close. */
  public void restartGateway(int index, List<MemoryTable> tables, boolean acceptsDataLoss) {
    venue.closeLink(gateways[index]);
    firms.stream()
        .filter(firm -> firm.isConnectedTo(gateways[index]))
        .forEach(SimulatedFirm::disconnect);
    gateways[index] = new ModelGateway(venue, tables, random, acceptsDataLoss);
    isPaused[index] = false;
  }

  public void restartGateway(int index) {
    restartGateway(index, gateways[index].tables, false);
  }

  public void logOn(SimulatedFirm firm, int gatewayIndex, String extraFields) {
    firm.connect(gateways[gatewayIndex], extraFields);
    runUntil(() -> firm.isLoggedOn() || !firm.isConnected());
    assertThat(firm.isLoggedOn()).as("firm %d is logged on", firm.number).isTrue();
  }

  public void exchange(SimulatedFirm firm, String fields, String... expectedReports) {
    firm.send(fields);
    expectReports(firm, expectedReports);
  }

  /** Expects these reports, and then none for 50 ms. */
  public void expectReports(SimulatedFirm firm, String... expectedReports) {
    for (String expectedFields : expectedReports) {
      runUntil(() -> !firm.reports.isEmpty());
      FixMessages.assertFields(firm.reports.remove(), expectedFields);
    }
    runFor(50);
    assertThat(firm.reports).as("further reports").isEmpty();
  }
}
