package dev.novara.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.RequestType;
import dev.novara.protocol.ResultCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RegistrationTrackerTest {
  private static final int LOCAL_EPOCH = 1;
  private static final int REMOTE_EPOCH = 2;
  private static final int FIRM = 7;

  private final RegistrationTracker tracker =
      new RegistrationTracker(epoch -> epoch == LOCAL_EPOCH, 1);
  private long lastStep = 1;
  private long nowNanos;
  private Duration cancelAge = Duration.ZERO;

  @Test
  void onlyARegistrationOfThisHostCanBeTheGateways() {
    trackRegistration(LOCAL_EPOCH, 3);
    assertThat(tracker.mayBeRegistered(FIRM)).isTrue();
    trackRegistration(REMOTE_EPOCH, 5);
    assertThat(tracker.mayBeRegistered(FIRM)).isFalse();
    trackRegistration(LOCAL_EPOCH, 3);
    trackRegistration(LOCAL_EPOCH, 0);
    assertThat(tracker.mayBeRegistered(FIRM)).isFalse();
  }

  @Test
  void aRequestOnAnotherHostTakesTheSessionsCancelOver() {
    trackRegistration(LOCAL_EPOCH, 3);
    tracker.trackStep(createOrderStep(LOCAL_EPOCH));
    cancelAge = RegistrationTracker.TAKEOVER_DELAY;
    assertThat(dropCancels(false)).isEmpty();
    tracker.trackStep(createOrderStep(REMOTE_EPOCH));
    runLeader(REMOTE_EPOCH, true, 7);
    // The next session must not start while the registration may still be the ended one's.
    cancelAge = LaneLink.DISCONNECT_TIMEOUT;
    assertThat(dropCancels(false)).isEmpty();
    cancelAge = RegistrationTracker.TAKEOVER_DELAY;
    assertThat(dropCancels(false)).containsExactly(FIRM);
    assertThat(tracker.mayBeRegistered(FIRM)).isFalse();
  }

  @Test
  void aLaterOrderOrRegistrationOfTheGatewayNeedsItsOwnCancel() throws Exception {
    trackVenueCancel(++lastStep);
    FinalStep step = createOrderStep(LOCAL_EPOCH);
    Command command = InProcessFirm.parseCommand("35=D 11=a 54=1 44=1 38=1");
    step.request = new LaneRequest(command, FIRM, 9, 9, RequestType.LIMIT, 9, 9, 1, 1, null);
    tracker.trackStep(step);
    assertThat(dropCancels(false)).isEmpty();

    trackVenueCancel(++lastStep);
    assertThat(dropCancels(true)).isEmpty();
    assertThat(dropCancels(false)).isEmpty();
    assertThat(tracker.mayBeRegistered(FIRM)).isTrue();
  }

  @Test
  void aCancelAmongTheReportedStepsMayPrecedeAnOrder() {
    trackVenueCancel(1);
    assertThat(dropCancels(false)).isEmpty();
    trackVenueCancel(2);
    assertThat(dropCancels(false)).containsExactly(FIRM);
  }

  @Test
  void anOutageOrANewLeaderRestartsTheDelayOfATakeover() {
    tracker.trackStep(createOrderStep(REMOTE_EPOCH));
    runLeader(REMOTE_EPOCH, true, 7);
    runLeader(REMOTE_EPOCH, false, 7);
    cancelAge = RegistrationTracker.TAKEOVER_DELAY;
    assertThat(dropCancels(false)).isEmpty();
    runLeader(REMOTE_EPOCH, true, 4);
    assertThat(dropCancels(false)).isEmpty();
    runLeader(LOCAL_EPOCH, true, 4);
    assertThat(dropCancels(false)).isEmpty();
    runLeader(LOCAL_EPOCH, true, 3);
    assertThat(dropCancels(false)).containsExactly(FIRM);
  }

  private void runLeader(int epoch, boolean isFeedCurrent, int seconds) {
    for (int index = 0; index < 10 * seconds; index++) {
      nowNanos += Duration.ofMillis(100).toNanos();
      tracker.trackLeader(epoch, isFeedCurrent, nowNanos);
    }
  }

  private List<Integer> dropCancels(boolean isRenewed) {
    List<Integer> firms = new ArrayList<>();
    tracker.dropCancels(
        _ -> isRenewed, (firm, delay) -> delay.compareTo(cancelAge) <= 0 && firms.add(firm));
    return firms;
  }

  private void trackRegistration(int epoch, long timeoutNanos) {
    var step = new FinalStep(FIRM, epoch, ++lastStep, 1);
    step.disconnectTimeoutNanos = timeoutNanos;
    tracker.trackStep(step);
  }

  private void trackVenueCancel(long stepNumber) {
    var step = new FinalStep(FIRM, LOCAL_EPOCH, stepNumber, 1);
    step.cancelCause = CancelCause.CANCEL_ON_DISCONNECT;
    tracker.trackStep(step);
  }

  private FinalStep createOrderStep(int epoch) {
    var step = new FinalStep(FIRM, epoch, ++lastStep, 1);
    step.result = new FinalStep.Result(9, RequestType.LIMIT, 0, 0, 1, 1, ResultCode.RESTING, 0);
    return step;
  }
}
