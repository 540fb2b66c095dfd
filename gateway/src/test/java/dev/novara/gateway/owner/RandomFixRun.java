package dev.novara.gateway.owner;

import static dev.novara.gateway.FixMessages.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.MemoryTable;
import dev.novara.gateway.model.ModelGateway;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ResultCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import quickfix.Message;

/** Three firms trade through random faults of the gateways and the venue. */
class RandomFixRun {
  private static final int TICK_COUNT = 5000;

  final FixSimulation simulation;
  final Random random;
  private final List<List<MemoryTable>> backups = new ArrayList<>();
  private final int[] pauseTicks = new int[2];

  /** By firm. A ClOrdID is a number, which is also the quantity of an order. */
  final Map<SimulatedFirm, List<String>> requestIds = new HashMap<>();

  RandomFixRun(long seed) {
    simulation = new FixSimulation(seed);
    random = simulation.random;
    IntStream.of(1, 2, 4)
        .forEach(firm -> requestIds.put(simulation.createFirm(firm), new ArrayList<>()));
    backups.add(ModelGateway.createEmptyTables());
  }

  void runAndCheck() {
    simulation.hasRandomDelays = true;
    simulation.venue.isBusy = () -> random.nextInt(10) == 0;
    for (int tick = 0; tick < TICK_COUNT; tick++) {
      injectFault();
      simulation.firms.forEach(this::runFirm);
      simulation.tick();
    }
    Arrays.fill(simulation.isPaused, false);
    simulation.venue.isFinalityStalled = false;
    simulation.venue.forcedResultCode = -1;
    for (ModelGateway gateway : simulation.gateways) {
      gateway.isFeedStalled = false;
    }
    simulation.firms.forEach(this::sendLastRequest);
    simulation.runFor(500);
    simulation.firms.forEach(this::checkReports);
  }

  void runFirm(SimulatedFirm firm) {
    if (!firm.isConnected() && random.nextInt(10) == 0) {
      connectFirm(firm);
    } else if (firm.isConnected() && random.nextInt(400) == 0) {
      firm.disconnect();
    } else if (firm.isLoggedOn() && random.nextInt(12) == 0) {
      for (int count = random.nextInt(30) == 0 ? 40 : 1; count > 0; count--) {
        sendRequest(firm);
      }
    }
  }

  void connectFirm(SimulatedFirm firm) {
    firm.connect(
        simulation.gateways[random.nextInt(2)],
        firm.number == 4 && random.nextBoolean() ? " 7001=Y" : "");
  }

  private void sendRequest(SimulatedFirm firm) {
    List<String> ids = requestIds.get(firm);
    int id = ids.size() + 1;
    ids.add(Integer.toString(id));
    int side = firm.number == 1 ? 1 : 2;
    if (id > 5 && random.nextInt(4) == 0) {
      firm.send("35=F 11=%d 41=%d 54=%d".formatted(id, id - 1 - random.nextInt(4), side));
    } else {
      firm.send("35=D 11=%d 38=%1$d 54=%d 44=%d".formatted(id, side, 100 + random.nextInt(3)));
    }
  }

  void injectFault() {
    int index = random.nextInt(2);
    ModelGateway gateway = simulation.gateways[index];
    switch (random.nextInt(2500)) {
      case 0, 1 -> simulation.restartGateway(index);
      case 2 -> {
        List<MemoryTable> backup = backups.get(random.nextInt(backups.size()));
        simulation.restartGateway(
            index, backup.stream().map(MemoryTable::createCopy).toList(), false);
      }
      case 3, 4 -> backups.add(gateway.copyTables());
      case 5, 6, 7, 8, 9, 10 -> simulation.venue.failOver(simulation.chooseOpenStep());
      case 11, 12, 13, 14 ->
          pauseTicks[index] = random.nextInt(10) == 0 ? 3500 : random.nextInt(400);
      case 15, 16 -> simulation.venue.closeLink(gateway);
      case 17, 18 -> gateway.isFeedStalled = true;
      case 19, 20 -> simulation.venue.isFinalityStalled = true;
      case 21 -> simulation.venue.forcedResultCode = 0;
      case 22 -> simulation.venue.forcedResultCode = ResultCode.RATE_LIMIT;
      case 23 -> simulation.venue.addControl(2, ControlKind.CANCEL_ALL, 0);
      default -> {}
    }
    if (random.nextInt(60) == 0) {
      gateway.isFeedStalled = false;
      simulation.venue.isFinalityStalled &= random.nextBoolean();
      simulation.venue.forcedResultCode = -1;
    }
    for (int other = 0; other < pauseTicks.length; other++) {
      simulation.isPaused[other] = pauseTicks[other]-- > 0;
    }
  }

  /** Its answer follows those of all earlier requests. */
  private void sendLastRequest(SimulatedFirm firm) {
    firm.disconnect();
    simulation.runFor(500);
    connectFirm(firm);
    simulation.runUntil(firm::isLoggedOn);
    firm.send("35=q 11=last 530=7");
    requestIds.get(firm).add("last");
    simulation.runUntil(
        () -> firm.reports.stream().anyMatch(report -> getValue(report, 11).equals("last")));
  }

  void checkReports(SimulatedFirm firm) {
    List<String> answeredIds = new ArrayList<>();
    List<Integer> acceptedQuantities = new ArrayList<>();
    List<String> fills = new ArrayList<>();
    Map<String, String> leavesByOrderId = new HashMap<>();
    for (Message report : firm.reports) {
      String execType = getValue(report, 150);
      assertThat(getValue(report, 11)).as("ClOrdID of %s", report).isNotEmpty();
      if (execType.matches("[08]?") || report.isSetField(41)) {
        answeredIds.add(getValue(report, 11));
      }
      if (execType.equals("0")) {
        acceptedQuantities.add(Integer.parseInt(getValue(report, 11)));
      } else if (execType.equals("F")) {
        fills.add(getValue(report, 198) + ":" + getValue(report, 32));
      }
      if (!execType.isEmpty()) {
        leavesByOrderId.put(getValue(report, 37), getValue(report, 151));
      }
    }
    assertThat(answeredIds).containsExactlyInAnyOrderElementsOf(requestIds.get(firm));
    assertThat(acceptedQuantities).isEqualTo(simulation.venue.listOrderQuantities(firm.number));
    assertThat(fills).isEqualTo(simulation.venue.listFills(firm.number));
    assertThat(leavesByOrderId.values()).allMatch("0"::equals);
    assertThat(
            firm.reports.stream().map(report -> getValue(report, 17)).filter(id -> !id.isEmpty()))
        .doesNotHaveDuplicates();
  }
}
