package dev.novara.audit.fix;

import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One firm's thread. It trades, and breaks, ends, resets and rewinds its session at random. */
public final class FixFirm {
  private static final long REQUEST_PERIOD_NANOS = 20_000_000;

  /** The numbers after an unconfirmed reset must be lower than those before it. */
  private static final int MIN_COUNT_BEFORE_RESET = 100;

  /** The stages of a run, in order. */
  public enum Stage {
    /** Only new orders, for an earlier release. */
    PLAIN,
    /** Only Logons. */
    SILENT,
    RANDOM,
    /** No more requests. */
    IDLE,
    /** A Logout, so that a cancel on disconnect is reported, and then a probe. */
    DRAINING
  }

  private final List<ClusterConfig.Gateway> gateways;
  private final FixRecord record;
  private final FixSession session;
  private final FixRequestGenerator generator;
  private final SplittableRandom random;
  private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::runSession);
  private volatile Stage stage = Stage.PLAIN;
  private volatile boolean isStopping;
  private volatile int probeCount;
  private volatile int acceptedCount;
  private volatile int logonCount;
  private @Nullable BinaryTrader binaryTrader;

  /** The first orders of the stage {@code RANDOM} are binary ones. */
  private boolean isBinaryPeriodDue;

  private boolean hasLoggedOut;
  private String probeId = "";
  private long requestNanos;

  /** Each Logon goes to a random one of {@code gateways}. */
  public FixFirm(int firm, List<ClusterConfig.Gateway> gateways, long seed) {
    this(firm, gateways, seed, "");
  }

  private FixFirm(int firm, List<ClusterConfig.Gateway> gateways, long seed, String idPrefix) {
    this.gateways = gateways;
    record = new FixRecord(firm, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    session =
        new FixSession(
            firm,
            gateways,
            new SplittableRandom(~seed << 12 ^ firm),
            this::addReport,
            record.sessionViolations()::add,
            this::addLogon);
    random = new SplittableRandom(seed << 12 ^ firm);
    generator = new FixRequestGenerator(random, idPrefix);
  }

  /** Returns this stopped firm's continuation after a restore, with a new record and ClOrdIDs. */
  public FixFirm createSuccessor(long seed) {
    var successor = new FixFirm(record.firm(), gateways, seed, "restore" + seed + "-");
    successor.session.continueAfterRestore(session);
    return successor;
  }

  /** Makes it use the binary protocol before some of its Logons. Call it before the start. */
  public void enableBinaryPeriods(boolean hasLargeIds) {
    binaryTrader = new BinaryTrader(record.firm(), gateways, random, hasLargeIds);
    isBinaryPeriodDue = true;
  }

  public int getFirm() {
    return record.firm();
  }

  /** Returns null if it uses only FIX. Call it after the stop. */
  public @Nullable List<BinaryTrader.Result> getBinaryResults() {
    return binaryTrader == null ? null : binaryTrader.getResults();
  }

  public int getLogonCount() {
    return logonCount;
  }

  public void start() {
    thread.start();
  }

  public void setStage(Stage newStage) {
    stage = newStage;
  }

  /** Returns the count of orders that were accepted. */
  public int getAcceptedCount() {
    return acceptedCount;
  }

  /** Returns the count of accepted probes of the stages {@code IDLE} and {@code DRAINING}. */
  public int getProbeCount() {
    return probeCount;
  }

  public FixRecord stop() throws InterruptedException {
    isStopping = true;
    thread.join();
    return record;
  }

  private void runSession() {
    // The last probe must have its last report.
    for (int remainingCount = 1_000;
        !isStopping || (!probeId.isEmpty() && remainingCount-- > 0); ) {
      try {
        if (!session.isConnected()) {
          if (binaryTrader != null
              && stage == Stage.RANDOM
              && (isBinaryPeriodDue || random.nextInt(3) == 0)) {
            isBinaryPeriodDue &= !binaryTrader.runPeriod(() -> isStopping);
          }
          LockSupport.parkNanos(random.nextLong(20_000_000, 200_000_000));
          session.logOn(stage != Stage.PLAIN && random.nextInt(3) == 0);
        }
        session.receiveMessages(random.nextInt(1, 200));
        if (session.isReady()
            && !isStopping
            && stage != Stage.SILENT
            && System.nanoTime() - requestNanos > REQUEST_PERIOD_NANOS) {
          requestNanos = System.nanoTime();
          sendNext();
        }
      } catch (IOException _) {
        session.disconnect();
      } catch (RuntimeException exception) {
        record.sessionViolations().add("the session failed: " + exception);
        break;
      }
    }
    session.disconnect();
  }

  private void sendNext() throws IOException {
    if (stage == Stage.PLAIN) {
      sendRequest(generator.drawPlainOrder(), false);
    } else if (stage == Stage.RANDOM && isBinaryPeriodDue) {
      session.logOut(false);
    } else if (stage == Stage.RANDOM) {
      sendRandomMessages();
    } else if (probeId.isEmpty() && stage == Stage.DRAINING && !hasLoggedOut) {
      hasLoggedOut = true;
      session.logOut(false);
    } else if (probeId.isEmpty()) {
      FixMessage probe = generator.createProbe();
      probeId = probe.get(Tag.CL_ORD_ID);
      sendRequest(probe, false);
    }
  }

  private void sendRandomMessages() throws IOException {
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      sendRequest(generator.drawRequest(), random.nextInt(200) == 0);
    }
    switch (random.nextInt(200)) {
      case 0, 1 -> session.disconnect();
      case 2, 3 -> {
        generator.clearTargets();
        session.logOut(session.getSentCount() > MIN_COUNT_BEFORE_RESET && random.nextBoolean());
      }
      case 4, 5 -> session.requestRepeats(random.nextInt(1, 300));
      default -> {}
    }
  }

  private void sendRequest(FixMessage request, boolean isWithheld) throws IOException {
    record.requests().add(request);
    session.sendRequest(request, isWithheld);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes the counts.
  private void addLogon(
      long logonRequestNanos,
      long replyNanos,
      FixRecord.LogonKind kind,
      int gatewayIndex,
      long confirmedCount) {
    record.addLogon(logonRequestNanos, replyNanos, kind, gatewayIndex, confirmedCount);
    logonCount++;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes the counts.
  private void addReport(FixMessage report) {
    record.reports().add(report);
    acceptedCount += report.get(Tag.EXEC_TYPE).equals("0") ? 1 : 0;
    if (binaryTrader != null && report.get(Tag.EXEC_TYPE).matches("[05]")) {
      binaryTrader.addTarget(report.getLong(Tag.SECONDARY_ORDER_ID));
    }
    if (!probeId.isEmpty() && report.get(Tag.CL_ORD_ID).equals(probeId)) {
      if (report.get(Tag.EXEC_TYPE).equals("0")) {
        probeCount++;
      } else if (report.get(Tag.LEAVES_QTY).equals("0")) {
        // An acceptance does not end the probe: its expiry is a second report.
        probeId = "";
      }
    }
  }
}
