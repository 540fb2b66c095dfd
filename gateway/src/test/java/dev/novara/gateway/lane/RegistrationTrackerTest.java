package dev.novara.gateway.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.RequestType;
import dev.novara.gateway.InProcessFirm;
import dev.novara.gateway.orders.CancelCause;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.protocol.ResultCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RegistrationTrackerTest {
  private static final int LOCAL_EPOCH = 1;
  private static final int REMOTE_EPOCH = 2;
  private static final int FIRM = 7;
  private static final long OWN_TIMEOUT_NANOS = LaneLink.DISCONNECT_TIMEOUT.toNanos();

  private final RegistrationTracker tracker =
      new RegistrationTracker(epoch -> epoch == LOCAL_EPOCH, 0);
  private long lastStep = 1;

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
  void anEarlierReleasesTimeoutIsTheGatewaysUntilTheVenueHasCanceled() {
    tracker.markUpgradedRegistration(FIRM);
    trackRegistration(LOCAL_EPOCH, 3_000_000_000L);
    assertThat(tracker.getStatus(FIRM)).isEqualTo(new RegistrationTracker.Status(false, false));
    trackVenueCancel(++lastStep);
    assertThat(dropCancels(false)).containsExactly(FIRM);
    trackRegistration(LOCAL_EPOCH, 3_000_000_000L);
    assertThat(tracker.hasForeignRegistration(FIRM)).isTrue();
  }

  @Test
  void aRequestOnAnotherHostLeavesTheCancelUntilTheVenueHasCanceled() {
    trackRegistration(LOCAL_EPOCH, OWN_TIMEOUT_NANOS);
    tracker.trackStep(createOrderStep(LOCAL_EPOCH));
    tracker.trackStep(createOrderStep(REMOTE_EPOCH));
    assertThat(tracker.isCancelObsolete(FIRM)).isFalse();
    assertThat(dropCancels(false)).isEmpty();
    trackVenueCancel(++lastStep);
    assertThat(dropCancels(false)).containsExactly(FIRM);
    assertThat(tracker.mayBeRegistered(FIRM)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 3000000000, true", "2, 3000000000, true", "2, 0, true", "1, 0, false"})
  void anotherProgramsChangeOfTheRegistrationTakesTheCancelOver(
      int epoch, long timeoutNanos, boolean isObsolete) {
    trackRegistration(LOCAL_EPOCH, OWN_TIMEOUT_NANOS);
    trackRegistration(epoch, timeoutNanos);
    assertThat(tracker.isCancelObsolete(FIRM)).isEqualTo(isObsolete);
    trackRegistration(LOCAL_EPOCH, OWN_TIMEOUT_NANOS);
    assertThat(dropCancels(false)).isEmpty();
  }

  @Test
  void aLocalEndOfTheRegistrationIsATakeoverUnlessTheGatewayRequestedOne() {
    tracker.markNoEndRequest(FIRM);
    trackRegistration(LOCAL_EPOCH, 0);
    assertThat(tracker.isCancelObsolete(FIRM)).isTrue();
    trackRegistration(LOCAL_EPOCH, OWN_TIMEOUT_NANOS);
    tracker.recordEndRequest(FIRM);
    trackRegistration(LOCAL_EPOCH, 0);
    assertThat(tracker.isCancelObsolete(FIRM)).isFalse();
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
    tracker.restoreStatus(FIRM, 1, new RegistrationTracker.Status(false, false));
    trackVenueCancel(1);
    assertThat(dropCancels(false)).isEmpty();
    trackVenueCancel(2);
    assertThat(dropCancels(false)).containsExactly(FIRM);
  }

  @Test
  void aStallIsRecentUntilASecondOfPollsFollowsIt() {
    long halfSecondNanos = Duration.ofMillis(500).toNanos();
    tracker.recordPoll(halfSecondNanos);
    assertThat(tracker.hasRecentStall(2 * halfSecondNanos)).isFalse();
    assertThat(tracker.hasRecentStall(4 * halfSecondNanos)).isTrue();
    tracker.recordPoll(4 * halfSecondNanos);
    tracker.recordPoll(5 * halfSecondNanos);
    assertThat(tracker.hasRecentStall(5 * halfSecondNanos)).isTrue();
    assertThat(tracker.hasRecentStall(6 * halfSecondNanos)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void anUnverifiedRenewalEndsATakeoverOnlyIfItsSessionStillRuns(boolean isRunning) {
    tracker.markUnverifiedRenewal(FIRM);
    trackRegistration(REMOTE_EPOCH, 5);
    trackRegistration(LOCAL_EPOCH, OWN_TIMEOUT_NANOS);
    assertThat(dropCancels(isRunning)).hasSize(isRunning ? 0 : 1);
    assertThat(tracker.hasForeignRegistration(FIRM)).isEqualTo(!isRunning);
  }

  private List<Integer> dropCancels(boolean isRenewed) {
    List<Integer> firms = new ArrayList<>();
    tracker.dropCancels(_ -> isRenewed, firms::add);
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
