package dev.novara.audit.fault;

import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Promise;
import dev.novara.audit.record.Venue;
import dev.novara.cluster.command.ControlSender;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.VenueLimit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Sets a few random controls at a time on its own thread, and then reverts them. */
final class RandomOperator {
  /** Exceeds a wave of faults and its recovery. */
  private static final int TIMEOUT_SECONDS = 120;

  /** It is 2 ticks wide, so that the quotes often stay outside half of it for an interval. */
  private static final ControlStep MOVING_BAND =
      new ControlStep(ControlKind.SET_PRICE_BAND, 0, 150, 2);

  private record Change(ControlStep control, ControlStep inverse) {}

  private final ClusterConfig config;
  private final Venue venue;
  private final Findings findings;
  private final SplittableRandom random;
  private final List<ControlStep> confirmedControls;
  private @Nullable Thread thread;
  private volatile boolean isStopping;
  private boolean hasMovingBand;
  private boolean hasGrants;

  /** It appends each confirmed control to {@code confirmedControls}. */
  RandomOperator(
      ClusterConfig config, long seed, List<ControlStep> confirmedControls, Findings findings) {
    this.confirmedControls = confirmedControls;
    this.config = config;
    this.findings = findings;
    venue = Venue.fromConfig(config);
    random = new SplittableRandom(~seed);
  }

  /** Replaces the cluster file's band by a narrow one with a short interval, before the start. */
  void setMovingBand() {
    hasMovingBand = true;
    sendControl(MOVING_BAND);
  }

  void enableGrants() {
    hasGrants = true;
  }

  void start() {
    isStopping = false;
    thread = Thread.ofPlatform().daemon().start(this::sendControls);
  }

  /** Waits until every change is reverted. */
  void stop() throws InterruptedException {
    isStopping = true;
    if (thread != null) {
      thread.join();
    }
  }

  /** Call it only while the operator is stopped. */
  void sendControl(ControlStep control) {
    try (var sender = new ControlSender(config, TIMEOUT_SECONDS)) {
      sendControl(sender, control);
    }
  }

  private void sendControls() {
    try (var sender = new ControlSender(config, TIMEOUT_SECONDS)) {
      while (!isStopping) {
        List<Change> changes = new ArrayList<>();
        for (int count = random.nextInt(1, 6); count > 0; count--) {
          changes.add(drawChange());
          sendControl(sender, changes.getLast().control());
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(random.nextInt(400)));
        Collections.shuffle(changes, random);
        changes.forEach(change -> sendControl(sender, change.inverse()));
      }
    } catch (RuntimeException exception) {
      findings.addViolation(Promise.RECOVERY, "the operator failed: " + exception);
    }
  }

  /** Skips a repeat, which the log could not tell from a retry. */
  private void sendControl(ControlSender sender, ControlStep control) {
    if (confirmedControls.isEmpty() || !confirmedControls.getLast().equals(control)) {
      sender.sendControl(control);
      confirmedControls.add(control);
    }
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(random.nextInt(40)));
  }

  /** The values cut through the ranges of the recorders' requests. */
  private Change drawChange() {
    if (hasGrants && random.nextBoolean()) {
      return drawGrant();
    }
    // The firms with low numbers send most requests.
    int firm = random.nextInt(random.nextInt(venue.firmCount()) + 1);
    return switch (random.nextInt(16)) {
      case 0 ->
          createChange(
              random.nextBoolean() ? ControlKind.HALT : ControlKind.CLOSE, ControlKind.RESUME, 0);
      case 1, 2 -> createChange(ControlKind.SUSPEND_FIRM, ControlKind.RESUME_FIRM, firm);
      case 3 -> createChange(ControlKind.CANCEL_ALL, ControlKind.RESET_IDS, firm);
      case 4, 5 -> drawLimit(firm, VenueLimit.MAX_QUANTITY, 10, 20);
      case 6, 7 -> drawLimit(firm, VenueLimit.MAX_NOTIONAL, 100_000, 200_000);
      case 8 -> drawLimit(firm, VenueLimit.MAX_RESTING_ORDERS, 1, 100);
      case 9, 10 -> drawLimit(firm, VenueLimit.MAX_REQUEST_RATE, 5, 100);
      case 11 -> drawLimit(firm, VenueLimit.MIN_PRICE, 9_960, 10_000);
      case 12 -> drawLimit(firm, VenueLimit.MAX_PRICE, 10_000, 10_040);
      case 13, 14 -> drawLimit(firm, VenueLimit.PRICE_BAND_BPS, 1, 25);
      default -> drawLimit(firm, VenueLimit.BOOK_RESERVE_PERCENT, 0, 101);
    };
  }

  /** Two users compete for two lanes on two hosts. The end need not be that of the grant. */
  private Change drawGrant() {
    int lane = random.nextInt(2);
    return new Change(
        new ControlStep(ControlKind.GRANT_LANE, 0, lane, drawOwner()),
        new ControlStep(ControlKind.END_LANE_GRANT, 0, lane, drawOwner()));
  }

  private long drawOwner() {
    return new LaneOwner(random.nextInt(1, 3), random.nextInt(1, 4)).encode();
  }

  private static Change createChange(ControlKind kind, ControlKind inverseKind, int firm) {
    return new Change(ControlStep.create(kind, firm), ControlStep.create(inverseKind, firm));
  }

  private Change drawLimit(int firm, VenueLimit limit, long minValue, long valueBound) {
    long value = random.nextInt(8) == 0 ? VenueLimit.NONE : random.nextLong(minValue, valueBound);
    if (limit.isPerFirm() && random.nextInt(3) != 0) {
      return new Change(
          ControlStep.createFirmLimit(firm, limit, value),
          ControlStep.createFirmLimit(firm, limit, VenueLimit.UNSET));
    }
    return new Change(
        ControlStep.createVenueLimit(limit, value),
        hasMovingBand && limit == VenueLimit.PRICE_BAND_BPS
            ? MOVING_BAND
            : ControlStep.createVenueLimit(
                limit, config.limits().getOrDefault(limit, VenueLimit.NONE)));
  }
}
