package dev.novara.sequencer.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneGrant;
import dev.novara.protocol.lane.LaneGrants;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import dev.novara.protocol.lane.SessionRecordReader;
import dev.novara.protocol.net.KeyDirectory;
import java.io.IOException;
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

/** A reporter on the files of a lane directory, as in a guard. Lane 1 has the odd firms. */
class PollReporterTest {
  private static final LaneSettings SETTINGS =
      new LaneSettings(new VenueSettings(2, 4, 100), 1, 5_000, 10_000_000);

  @TempDir private Path directory;
  private final BitSet reportedFirms = new BitSet();
  private EventFiles files;
  private SessionRecordReader reader;
  private SessionRecord record;
  private PollReporter reporter;
  private long nowNanos;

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
    reporter =
        new PollReporter(
            reader::readRecord, SETTINGS, 7, report -> reportedFirms.or(report.getFirms()), 0);
  }

  @AfterEach
  void closeFiles() {
    CloseHelper.closeAll(reader, files);
  }

  @Test
  void reportsTheLanesOwnFirmsOnlyAfterANewHeartbeat() {
    assertThat(collectReport().stream()).isEmpty();
    record.publishHeartbeat(1);
    assertThat(collectReport().stream()).containsExactly(1, 4095);
    assertThat(collectReport().stream()).isEmpty();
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
