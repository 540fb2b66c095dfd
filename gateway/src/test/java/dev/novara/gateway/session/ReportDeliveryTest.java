package dev.novara.gateway.session;

import static dev.novara.gateway.FixMessages.getValue;
import static dev.novara.gateway.InProcessFirm.INSTRUMENT;
import static dev.novara.protocol.ResultCode.*;

import dev.novara.client.Side;
import dev.novara.gateway.FixMessages;
import dev.novara.gateway.InProcessFirm;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;

/** Which reports follow a sequence reset. Each test starts with a fill that was just sent. */
final class ReportDeliveryTest {
  @TempDir private Path directory;
  private InProcessFirm subject;

  @AfterEach
  void closeFirm() throws Exception {
    subject.close();
  }

  private long orderId;
  private String fillExecId;

  @BeforeEach
  void sendFill() throws Exception {
    subject = new InProcessFirm(directory, INSTRUMENT);
    subject.logOn("34=1", "35=A");
    subject.receive("35=D 34=2 11=a 54=1 44=90 38=10");
    orderId = subject.requests.getFirst().id();
    subject.completeRequest(RESTING);
    subject.expectMessages("150=0 34=2");
    answerTestRequest(subject.advanceClock(30_000, "35=1 34=3"), 3);
    subject.fillOrder(orderId, Side.BUY, 1);
    fillExecId = getValue(subject.expectMessages("150=F 34=4 97=").getFirst(), 17);
  }

  @Test
  void anUnconfirmedFillFollowsEveryResetAlsoAfterARestart() throws Exception {
    subject.receive("35=H 34=4 11=a 54=1", "150=I");
    subject.disconnect();
    subject.firm.session.sendReport(FixMessages.createMessage("35=8 17=queued"));
    subject.logOn("34=1 141=Y", "35=A", "150=F 34=2 97=Y 17=" + fillExecId, "17=queued 97=");
    subject.close();
    subject = new InProcessFirm(directory, INSTRUMENT);
    subject.logOn("34=1 141=Y", "35=A", "97=Y 17=" + fillExecId, "17=queued 97=Y");
    subject.receive("35=A 98=0 108=30 34=1 141=Y", "35=A", "97=Y 17=" + fillExecId, "17=queued");
  }

  @Test
  void anAnsweredTestRequestConfirmsOnlyTheReportsBeforeIt() throws Exception {
    List<Message> request = subject.advanceClock(30_000, "35=1");
    subject.fillOrder(orderId, Side.BUY, 2);
    subject.expectMessages("32=2");
    answerTestRequest(request, 4);
    expectAfterReset("35=A", "32=2 97=Y");
  }

  @Test
  void anAnswerThatFollowsAResendRequestConfirmsNothing() throws Exception {
    List<Message> request = subject.advanceClock(30_000, "35=1");
    subject.receive("35=2 34=4 7=4 16=4", "150=F 43=Y");
    answerTestRequest(request, 5);
    expectAfterReset("35=A", "150=F 97=Y");
  }

  @Test
  void nextExpectedMsgSeqNumConfirmsTheReportsBeforeIt() throws Exception {
    subject.disconnect();
    subject.logOn("34=4 789=5", "35=A");
    expectAfterReset("35=A");
  }

  @Test
  void aLogoutWaitsForTheConfirmation() throws Exception {
    List<Message> request = subject.receive("35=5 34=4", "35=1");
    subject.receive("35=0 34=5 112=" + getValue(request.getFirst(), 112), "35=5");
    expectAfterReset("35=A");
  }

  @Test
  void aLogoutAloneConfirmsNothing() throws Exception {
    subject.receive("35=5 34=4", "35=1");
    subject.advanceClock(500, "35=5");
    expectAfterReset("35=A", "150=F 97=Y");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCloseAfterALogoutConfirmsNothing(boolean isSameConnection) throws Exception {
    if (!isSameConnection) {
      subject.disconnect();
      subject.logOn("34=4", "35=A");
    }
    subject.receive("35=5 34=" + (isSameConnection ? 4 : 5), "35=1");
    subject.advanceClock(500, "35=5");
    expectAfterReset("35=A", "150=F 97=Y");
  }

  @Test
  void aCloseAfterALogoutWhoseGapTimedOutConfirmsNothing() throws Exception {
    subject.receive("35=5 34=5", "35=2 7=4");
    subject.advanceClock(2000, "35=5");
    expectAfterReset("35=A", "150=F 97=Y");
  }

  @Test
  void aResendOfMessagesThatAreNoLongerStoredGetsALogout() throws Exception {
    subject.firm.sessionStore.setNextSenderMsgSeqNum(SessionStore.RETAINED_MESSAGE_COUNT + 4);
    subject.receive("35=2 34=4 7=4 16=4", "150=F 43=Y");
    subject.receive("35=2 34=5 7=3 16=4", "35=5");
    subject.logOn("34=5 789=4", "35=5");
    expectAfterReset("35=A", "150=F 97=Y");
  }

  private void answerTestRequest(List<Message> messages, int number) throws Exception {
    subject.receive("35=0 34=" + number + " 112=" + getValue(messages.getFirst(), 112));
  }

  private void expectAfterReset(String... expectedMessages) throws Exception {
    subject.disconnect();
    subject.logOn("34=1 141=Y", expectedMessages);
  }
}
