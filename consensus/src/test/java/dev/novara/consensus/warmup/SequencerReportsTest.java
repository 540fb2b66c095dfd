package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.messages.SequencerReports;
import org.junit.jupiter.api.Test;

class SequencerReportsTest {
  private final ConsensusSettings settings = ScriptedCluster.createFormatted().settings;

  @Test
  void handoverEndsAPinThatOnlyAnAbsentSequencerKnows() {
    var absent = new SequencerReports(settings);
    SequencerReport absentReport = absent.reserveOwnReport(1);
    absent.pinSequencer(1, 3);
    var restarted = new SequencerReports(settings);
    SequencerReport restartedReport = restarted.reserveOwnReport(0);

    restarted.pinSequencer(-1, 5);

    assertThat(restartedReport.getPin()).isGreaterThan(absentReport.getPin());
  }
}
