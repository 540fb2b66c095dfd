package dev.novara.gateway;

import static dev.novara.protocol.ResultCode.ACCEPTED;
import static dev.novara.protocol.ResultCode.RESTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.EventKind;
import dev.novara.client.Side;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.RequestOrigin;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A firm's requests and reports are a function of its commands, its steps and the given time. */
final class ReportDeterminismTest {
  @Test
  void twoGatewaysDeriveEqualReportsFromEqualInput(@TempDir Path directory) throws Exception {
    List<String> reports = deriveReports(directory.resolve("first"), 1);
    assertThat(reports).hasSize(6).isEqualTo(deriveReports(directory.resolve("second"), 1));
    assertThat(reports).isNotEqualTo(deriveReports(directory.resolve("later"), 2));
  }

  private static List<String> deriveReports(Path directory, long timeMicros) throws Exception {
    try (var subject =
        new InProcessFirm(directory, InProcessFirm.INSTRUMENT, Map.of(), () -> timeMicros)) {
      execute(subject, "35=D 11=a 54=1 44=90 38=5");
      long orderId = subject.requests.getFirst().id();
      applyStep(subject, subject.createStep(subject.requests.removeFirst(), RESTING, 0));
      var fill = new FinalStep(InProcessFirm.NUMBER, 1, 1, 1);
      fill.events.add(new FinalStep.Event(EventKind.MAKER_FILL, 1, orderId, Side.BUY, 1800, 2));
      subject.firm.results.applyPart(fill, fill.getPartCount() - 1);
      execute(subject, "35=D 11=a 54=1 44=90 38=5");
      execute(subject, "35=H 11=a 54=1");
      execute(subject, "35=F 11=b 41=unknown 54=1");
      execute(subject, "35=F 11=c 41=a 54=1");
      applyStep(subject, subject.createStep(subject.requests.removeFirst(), ACCEPTED, 3));

      List<String> reports = new ArrayList<>();
      while (subject.firm.sessionStore.hasUnsentReports()) {
        reports.add(subject.firm.sessionStore.removeUnsentReport().toString());
      }
      return reports;
    }
  }

  private static void execute(InProcessFirm subject, String fields) throws Exception {
    subject.firm.onCommand(
        InProcessFirm.parseCommand(fields), Duration.ZERO, RequestOrigin.CREATED_BEFORE_RESET);
  }

  private static void applyStep(InProcessFirm subject, FinalStep step) {
    while (!subject.firm.continueStep(step)) {}
  }
}
