package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.createReceivedMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ResultCode;
import org.junit.jupiter.api.Test;

/** The work that one firm gives its session thread. */
final class SessionIsolationTest extends InProcessFirmFixture {
  private static final int ORDER_COUNT = 2000;
  private static final int REQUEST_COUNT = 64;

  @Test
  void oneDutyCycleScansABoundedCountOfOrders() throws Exception {
    for (int index = 0; index < ORDER_COUNT; index++) {
      subject.exchange("35=D 54=1 44=90 38=1 11=" + index);
      subject.completeRequest(ResultCode.RESTING, "150=0");
    }
    subject.logOn("34=1", "35=A");
    for (int index = 0; index < REQUEST_COUNT; index++) {
      String fields = "35=AF 49=FIRM1 584=x 585=7 1=unused 34=" + (index + 2);
      subject.firm.session.addInput(subject.connection, createReceivedMessage(fields));
    }

    subject.firm.session.renewBudgets();
    int scanCount = subject.firm.session.processInput();

    assertThat(scanCount * subject.firm.orders.getOpenOrders().size())
        .as("orders scanned in one duty cycle")
        .isLessThanOrEqualTo(50_000);
  }
}
