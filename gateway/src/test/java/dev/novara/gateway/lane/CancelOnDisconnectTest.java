package dev.novara.gateway.lane;

import static dev.novara.gateway.InProcessFirm.INSTRUMENT;
import static dev.novara.protocol.ResultCode.ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.RequestType;
import dev.novara.gateway.InProcessFirm;
import dev.novara.gateway.orders.CancelCause;
import dev.novara.gateway.orders.DisconnectState.Change;
import dev.novara.gateway.orders.DisconnectState.Mode;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.LaneRequest;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway's part of cancel on disconnect. The test plays the lane. */
final class CancelOnDisconnectTest {
  private static final String ORDER = "35=D 54=1 44=90 38=1 ";

  @TempDir private Path directory;
  private InProcessFirm subject;

  @BeforeEach
  void openFirm() throws Exception {
    subject = new InProcessFirm(directory, INSTRUMENT);
  }

  @AfterEach
  void closeFirm() throws Exception {
    subject.close();
  }

  @Test
  void aLogonIsRefusedUnlessItsRegistrationBecomesFinal() throws Exception {
    subject.logOn("34=1 7001=Y");
    expectMode(Mode.REGISTERED);
    var abandonedChange = subject.options.registration();
    subject.advanceClock(5000, "35=5");
    expectMode(Mode.DISABLED);
    assertThat(subject.requests).isEmpty();

    subject.logOn("34=1 7001=Y");
    subject.firm.confirmRegistration(abandonedChange);
    subject.expectMessages();
    confirmMode("35=A");
  }

  @Test
  void aLogonWithinASessionChangesIt() throws Exception {
    subject.logOn("34=1", "35=A");
    subject.receive("35=A 98=0 108=30 34=1 141=Y 7001=Y");
    confirmMode("35=A");
    subject.receive("35=A 98=0 108=30 34=1 141=Y");
    expectMode(Mode.DISABLED);
    confirmMode("35=A");
    subject.receive("35=A 98=0 108=30 34=1 141=Y 7001=Y");
    confirmMode("35=A");
    subject.disconnect();
    assertThat(subject.requests)
        .extracting(LaneRequest::type)
        .containsExactly(RequestType.MASS_CANCEL);
  }

  @Test
  void afterARestartTheFirmIsNotNamedAndHasNoOrderUntilItsCancelIsFinal() throws Exception {
    subject.logOn("34=1 7001=Y");
    confirmMode("35=A");
    subject.close();
    subject = new InProcessFirm(directory, INSTRUMENT);
    subject.firm.onLogout();
    subject.logOn("34=2", "35=A");
    expectMode(Mode.RELEASED);
    subject.receive(ORDER + "34=3 11=a");
    subject.advanceClock(1000, "150=8 58=busy");

    subject.firm.results.failRequest(subject.requests.removeFirst());
    subject.receive(ORDER + "34=4 11=a", "150=8 58=busy");
    subject.completeRequest(ACCEPTED);
    subject.receive(ORDER + "34=5 11=a");
    expectMode(Mode.DISABLED);
    assertThat(subject.requests).extracting(LaneRequest::type).containsExactly(RequestType.LIMIT);
  }

  @Test
  void aLogonThatCannotEndTheRegistrationEndsTheSession() throws Exception {
    subject.logOn("34=1 7001=Y");
    confirmMode("35=A");
    subject.receive("35=A 98=0 108=30 34=1 141=Y");
    subject.advanceClock(5000, "35=5");
    expectMode(Mode.RELEASED);
    assertThat(subject.requests)
        .extracting(LaneRequest::type)
        .containsExactly(RequestType.MASS_CANCEL);
  }

  @Test
  void aRequestToEndTheRegistrationIsStoredBeforeItIsConfirmed() throws Exception {
    subject.logOn("34=1 7001=Y");
    confirmMode("35=A");
    assertThat(subject.firm.hasNoEndRequest()).isTrue();
    subject.receive("35=A 98=0 108=30 34=1 141=Y");
    subject.close();
    subject = new InProcessFirm(directory, INSTRUMENT);
    assertThat(subject.firm.hasNoEndRequest()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"34=1", "34=2 141=Y", "34=2 108=0", "34=2 789=9"})
  void anInvalidLogonChangesNoRegistration(String fields) throws Exception {
    subject.logOn("34=1", "35=A");
    subject.disconnect();
    subject.logOn(fields + " 7001=Y", "35=5");
    assertThat(subject.options.registration()).isEqualTo(new Change(Mode.RELEASED, 0));
  }

  @Test
  void aDroppedLogonDoesNotEndTheRegistrationThatItTookFromAnotherProgram() throws Exception {
    applyRegistration(1, 15_000_000_000L, true);
    subject.logOn("34=1 7001=Y");
    applyRegistration(2, LaneLink.DISCONNECT_TIMEOUT.toNanos(), false);
    subject.advanceClock(5000, "35=5");
    expectMode(Mode.RELEASED);

    subject.close();
    subject = new InProcessFirm(directory, INSTRUMENT);
    subject.logOn("34=1 141=Y 7001=Y");
    subject.advanceClock(5000, "35=5");
    expectMode(Mode.RELEASED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"session", "disable", "timeout"})
  void theGatewayEndsItsRegistrationAfterAnotherProgramsHasEnded(String cause) throws Exception {
    applyRegistration(1, 15_000_000_000L, true);
    subject.logOn("34=1 7001=Y");
    applyRegistration(2, LaneLink.DISCONNECT_TIMEOUT.toNanos(), false);
    if (cause.equals("session")) {
      confirmMode("35=A");
      subject.receive("35=A 98=0 108=30 34=1 141=Y");
    } else {
      var step = new FinalStep(InProcessFirm.NUMBER, 1, 3, 1);
      if (cause.equals("disable")) {
        step.disconnectTimeoutNanos = 0;
      } else {
        step.cancelCause = CancelCause.CANCEL_ON_DISCONNECT;
      }
      subject.applyStep(step);
      subject.advanceClock(5000, "35=5");
    }
    expectMode(Mode.DISABLED);
  }

  private void applyRegistration(long stepNumber, long timeoutNanos, boolean isForeign) {
    var step = new FinalStep(InProcessFirm.NUMBER, 1, stepNumber, 1);
    step.disconnectTimeoutNanos = timeoutNanos;
    step.registrationStatus = new RegistrationTracker.Status(isForeign, isForeign);
    subject.applyStep(step);
  }

  private void expectMode(Mode mode) {
    assertThat(subject.options.registration().mode()).isEqualTo(mode);
  }

  /** The lane client renews at its first poll after a stall, before the session's end is known. */
  @Test
  void aRenewalForAnEndedSessionDoesNotEndAnotherProgramsRegistration() throws Exception {
    var tracker = new RegistrationTracker(epoch -> epoch != 2, 0);
    subject.logOn("34=1 7001=Y");
    confirmMode("35=A");
    subject.disconnect();
    LaneRequest cancel = subject.requests.removeFirst();

    applyRegistrationStep(tracker, 2, Duration.ofSeconds(4));
    tracker.dropCancels(
        _ -> false,
        _ -> {
          subject.firm.pendingRequests.removeRequest(cancel);
          return true;
        });
    applyRegistrationStep(tracker, 3, LaneLink.DISCONNECT_TIMEOUT);

    subject.firm.publishOptions();
    assertThat(subject.options.registration().mode()).isEqualTo(Mode.RELEASED);
  }

  private void applyRegistrationStep(RegistrationTracker tracker, int epoch, Duration timeout) {
    var step = new FinalStep(InProcessFirm.NUMBER, epoch, subject.firm.getAppliedStep() + 1, 1);
    step.disconnectTimeoutNanos = timeout.toNanos();
    tracker.trackStep(step);
    step.registrationStatus = tracker.getStatus(step.firm);
    subject.applyStep(step);
  }

  private void confirmMode(String... expectedMessages) throws Exception {
    subject.firm.confirmRegistration(subject.options.registration());
    subject.expectMessages(expectedMessages);
  }
}
