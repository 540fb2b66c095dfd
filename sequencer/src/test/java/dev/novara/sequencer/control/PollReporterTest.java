package dev.novara.sequencer.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.novara.consensus.messages.PollReport;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.platform.grant.LaneGrants;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.DueCancels;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import dev.novara.protocol.lane.SessionRecordReader;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.net.KeyDirectory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reporter on the files of a lane directory, as in a guard. Lane 1 has the odd firms. */
class PollReporterTest {
  private static final LaneSettings SETTINGS =
      new LaneSettings(new VenueSettings(2, 4, 100), 1, 5_000, 10_000_000);

  @TempDir private Path directory;
  private final BitSet reportedFirms = new BitSet();
  private final BitSet reportedDueFirms = new BitSet();
  private final Arena arena = Arena.ofConfined();
  private final DueCancels dueCancels =
      new DueCancels(
          SharedMemory.DIRECT, arena.allocate(DueCancels.SIZE_BYTES, Long.BYTES).address());
  private long reportedDecisionStep;
  private EventFiles files;
  private SessionRecordReader reader;
  private SessionRecord record;
  private PollReporter reporter;
  private long nowNanos;
  private long reportedSilentNanos;

  @BeforeEach
  void nameFirms() {
    LaneDirectory.prepare(directory, SETTINGS);
    files = EventFiles.openLane(directory, 1);
    record = files.getSessionRecord(1);
    record.publishDisconnectTimeout(1_000_000_000);
    for (int firm : new int[] {1, 2, 4095}) {
      record.setCancelOnDisconnect(firm, true);
    }
    record.publishHeartbeat(-1);
    reader = new SessionRecordReader(directory, 2);
    reporter = new PollReporter(reader::readRecord, dueCancels, SETTINGS, 7, this::recordReport, 0);
  }

  private void recordReport(PollReport report) {
    reportedFirms.or(report.getFirms());
    reportedDueFirms.or(report.getDueFirms());
    reportedDecisionStep = report.getDecisionStep(1);
    reportedSilentNanos = report.getSilentNanos(1);
  }

  @AfterEach
  void closeFiles() {
    CloseHelper.closeAll(reader, files, arena);
  }

  @Test
  void reportsAFirmWhoseCancelIsDueApart() {
    dueCancels.addFirm(1, 1, 10);
    record.publishHeartbeat(1);
    assertThat(collectReport().stream()).containsExactly(4095);
    assertThat(reportedDueFirms.stream()).containsExactly(1);
    assertThat(reportedDecisionStep).isEqualTo(10);

    dueCancels.removeFirm(1);
    record.publishHeartbeat(2);
    assertThat(collectReport().stream()).containsExactly(1, 4095);
  }

  @Test
  void reportsTheLanesOwnFirmsOnlyAfterANewHeartbeat() {
    assertThat(collectReport().stream()).isEmpty();
    record.publishHeartbeat(1);
    assertThat(collectReport().stream()).containsExactly(1, 4095);
    assertThat(collectReport().stream()).isEmpty();
  }

  /** The reporter pauses for 3,600 ms, and the client's last heartbeat is 200 ms into that. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 3390", // the same clock
    "-9, -9, 3390", // an offset within the report interval
    "-100, -100, 0", // another clock
    "100, 100, 0",
    "0, -1000, 0", // a new client with another clock
    "0, 5000, 0"
  })
  void reportAfterAPauseNeverOverstatesTheSilence(
      long firstOffsetMillis, long lastOffsetMillis, long expectedMillis) {
    nowNanos = 10_000_000_000L;
    collectReport();
    record.publishHeartbeat(nowNanos + 10_000_000 + firstOffsetMillis * 1_000_000);
    collectReport();
    assertThat(reportedSilentNanos).isZero();

    record.publishHeartbeat(nowNanos + (200 + lastOffsetMillis) * 1_000_000);
    nowNanos += 3_590_000_000L;

    assertThat(collectReport().stream()).containsExactly(1, 4095);
    assertThat(reportedSilentNanos).isEqualTo(expectedMillis * 1_000_000);
  }

  @Test
  void clientOfARevokedLaneKeepsNoFirmConnected() throws IOException {
    Path keyDirectory = directory.resolve("keys");
    KeyDirectory.create(keyDirectory, 1, 2);
    var grant = new LaneGrant(1, "nobody", 65_534, List.of(1, 3));
    var grants = new LaneGrants(keyDirectory, List.of(directory));
    grants.addGrant(grant);

    grants.removeGrant(grant);
    record.publishHeartbeat(1);

    assertThat(collectReport().stream()).isEmpty();
  }

  @Test
  void truncatedFileNamesNoFirm() throws IOException {
    Files.write(LaneDirectory.getLanePath(directory, 1, "events"), new byte[] {1});
    assertThat(collectReport().stream()).isEmpty();
  }

  @Test
  void allocatesNothingThatWouldMakeAGuardCollectGarbage() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    record.publishHeartbeat(0);
    collectReport();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    for (int heartbeat = 1; heartbeat <= 1000; heartbeat++) {
      record.publishHeartbeat(heartbeat);
      collectReport();
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(4000);
  }

  private BitSet collectReport() {
    reportedFirms.clear();
    nowNanos += SETTINGS.finalityBoundNanos();
    reporter.poll(nowNanos);
    return reportedFirms;
  }
}
