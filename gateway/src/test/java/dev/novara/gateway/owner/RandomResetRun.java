package dev.novara.gateway.owner;

import static dev.novara.gateway.FixMessages.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedDropCopy;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.protocol.ControlKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import quickfix.Message;

/**
 * Adds sequence resets, confirmations, Logouts, the optional tags, closes, restores and a drop
 * copy. A reset can lose a request, and repeats reports with PossResend.
 */
final class RandomResetRun extends RandomFixRun {
  /** These must be equal in a report and in its repetition. */
  private static final int[] CONTENT_TAGS = {35, 11, 41, 37, 150, 39, 32, 31, 14, 151, 58};

  private final ModelVenue venue = simulation.venue;
  private final SimulatedDropCopy dropCopy = new SimulatedDropCopy(simulation, 1);

  /** The ExecIDs that a restore may have made invalid. */
  private final Set<String> idsBeforeRestore = new HashSet<>();

  private final boolean hasRestores = random.nextBoolean();
  private boolean isRestored;
  private int backupStep;

  RandomResetRun(long seed) {
    super(seed);
  }

  @Override
  void runFirm(SimulatedFirm firm) {
    if (firm.isLoggedOn() && !firm.isResetRequired && random.nextInt(600) == 0) {
      firm.resetNumbers(chooseOptions(firm));
    } else if (firm.isLoggedOn() && random.nextInt(800) == 0) {
      firm.logOut();
    } else {
      super.runFirm(firm);
    }
  }

  @Override
  void connectFirm(SimulatedFirm firm) {
    String numbers =
        firm.isResetRequired || random.nextInt(4) == 0
            ? " 141=Y"
            : random.nextBoolean() ? " 789=" + firm.getExpectedNumber() : "";
    firm.connect(simulation.gateways[random.nextInt(2)], numbers + chooseOptions(firm));
  }

  @Override
  void injectFault() {
    super.injectFault();
    switch (random.nextInt(2500)) {
      case 0, 1 -> venue.addControl(0, ControlKind.CLOSE, 0);
      case 2, 3, 4, 5 -> backupStep = venue.getFinalStep();
      case 6 -> restoreLog();
      case 7, 8, 9, 10 -> dropCopy.reconnect();
      default -> {}
    }
    dropCopy.poll();
  }

  @Override
  void checkReports(SimulatedFirm firm) {
    List<Message> reports = removeRepetitions(firm);
    List<String> loggedIds = venue.listFillExecIds(firm.number);
    assertThat(removeLostIds(listExecIds(reports, "F"), loggedIds)).isEqualTo(loggedIds);
    if (firm.number == dropCopy.firm) {
      assertThat(removeLostIds(dropCopy.readAllExecIds(), loggedIds)).isEqualTo(loggedIds);
    }
    List<Integer> acceptedQuantities =
        reports.stream()
            .filter(report -> getValue(report, 150).equals("0"))
            .map(report -> Integer.parseInt(getValue(report, 11)))
            .toList();
    if (!isRestored) {
      assertThat(acceptedQuantities).isEqualTo(venue.listOrderQuantities(firm.number));
      checkAnswersAndOrders(reports);
    } else {
      assertThat(acceptedQuantities)
          .doesNotHaveDuplicates()
          .containsAll(venue.listOrderQuantities(firm.number));
    }
  }

  /** With HeartBtInt 1, the firm confirms its reports every second. */
  private String chooseOptions(SimulatedFirm firm) {
    return (random.nextBoolean() ? " 108=1" : "")
        + (random.nextBoolean() ? " 7006=Y" : "")
        + (firm.number == 2 && random.nextBoolean() ? " 7002=Y" : "")
        + (firm.number == 4 && random.nextBoolean() ? " 7001=Y" : "");
  }

  private void restoreLog() {
    if (!hasRestores || backupStep == 0) {
      return;
    }
    simulation.firms.forEach(SimulatedFirm::disconnect);
    for (SimulatedFirm firm : simulation.firms) {
      firm.isResetRequired = true;
      idsBeforeRestore.addAll(venue.listFillExecIds(firm.number));
    }
    isRestored = true;
    venue.restoreLog(backupStep);
    backupStep = venue.getFinalStep();
    dropCopy.rewind(backupStep + 1);
  }

  private List<String> removeLostIds(List<String> execIds, List<String> loggedIds) {
    Set<String> validIds = new HashSet<>(loggedIds);
    return execIds.stream()
        .filter(id -> validIds.contains(id) || !idsBeforeRestore.contains(id))
        .toList();
  }

  /** Returns the reports that a firm keeps if it follows docs/fix.md. */
  private static List<Message> removeRepetitions(SimulatedFirm firm) {
    Map<String, Message> reportsByName = new LinkedHashMap<>();
    for (Message report : firm.reports) {
      if (report.isAdmin() || getValue(report, 35).equals("h")) {
        assertThat(getValue(report, 35)).as("type of %s", report).isNotEqualTo("3");
        continue;
      }
      String name =
          report.isSetField(17)
              ? getValue(report, 17) + getValue(report, 7004)
              : "answer to " + getValue(report, 11);
      Message original = reportsByName.putIfAbsent(name, report);
      if (original != null) {
        assertThat(getValue(report, 97)).as("PossResend of %s", report).isEqualTo("Y");
      }
      if (original != null && report.isSetField(17)) {
        assertThat(listContent(report)).isEqualTo(listContent(original));
      }
    }
    return new ArrayList<>(reportsByName.values());
  }

  private static void checkAnswersAndOrders(List<Message> reports) {
    List<String> answeredIds = new ArrayList<>();
    Map<String, String> leavesByOrderId = new HashMap<>();
    for (Message report : reports) {
      String execType = getValue(report, 150);
      if (execType.matches("[08]?") || report.isSetField(41)) {
        answeredIds.add(getValue(report, 11));
      }
      if (execType.matches("[^I]")) {
        leavesByOrderId.put(getValue(report, 37), getValue(report, 151));
      }
    }
    assertThat(answeredIds).doesNotHaveDuplicates().doesNotContain("");
    assertThat(leavesByOrderId.values()).allMatch("0"::equals);
  }

  private static List<String> listExecIds(List<Message> reports, String execType) {
    return reports.stream()
        .filter(report -> getValue(report, 150).equals(execType))
        .map(report -> getValue(report, 17))
        .toList();
  }

  private static List<String> listContent(Message report) {
    return IntStream.of(CONTENT_TAGS).mapToObj(tag -> getValue(report, tag)).toList();
  }
}
