package dev.novara.cluster.launch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.thread.CpuList;
import dev.novara.protocol.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CpuLayoutTest {
  @Test
  void respondersAvoidTheCpusThatServeDeviceInterrupts() {
    Set<Integer> interruptCpus =
        InterruptCpus.parseCpus(
            List.of(
                "       CPU0   CPU2   CPU3   CPU4",
                " 34:     19      0      0      0  PCI-MSIX 1-edge keyboard",
                " 38:      0      0   4592      0  PCI-MSIX 1-edge net-input",
                " 39:      0      0      0   5070  PCI-MSIX 2-edge net-output",
                "LOC:  11489  13039  12713  14322  Local timer interrupts",
                "ERR:      0"));
    assertThat(interruptCpus).containsExactlyInAnyOrder(3, 4);

    CpuLayout layout = CpuLayout.chooseForSequencerHost(CpuList.parse("0-7"));
    CpuLayout moved = layout.moveRespondersOff(Set.of(3, 4, 6, 7));

    assertThat(moved.sequencerCpus()).containsExactly(List.of(5, 4, 1));
    assertThat(moved.guardCpus()).containsExactly(2);
    assertThat(moved.spareCpus()).containsExactly(3, 6, 7);
    assertThat(layout.moveRespondersOff(Set.copyOf(CpuList.parse("0-7")))).isEqualTo(layout);
  }

  @Test
  void everySpinningThreadHasItsOwnCpuForEveryCpuCount() {
    for (int cpuCount = 1; cpuCount <= 256; cpuCount++) {
      List<Integer> allowedCpus =
          IntStream.range(0, cpuCount).map(index -> 3 * index).boxed().toList();
      checkLayout(CpuLayout.chooseForLocalCluster(allowedCpus), allowedCpus, 16);
      checkLayout(CpuLayout.chooseForSequencerHost(allowedCpus), allowedCpus, 8);
    }
  }

  @Test
  void leaves15Of32CpusToLaneClients() {
    CpuLayout layout = CpuLayout.chooseForLocalCluster(CpuList.parse("0-31"));

    assertThat(CpuList.format(layout.replicaCpus())).isEqualTo("0-7");
    assertThat(CpuList.format(layout.spareCpus())).isEqualTo("17-31");
    assertThat(layout.sequencerCpus())
        .containsExactly(List.of(13, 12, 11), List.of(10, 9, 8), List.of(16));
  }

  @Test
  void leavesThreeOfEightCpusToLaneClientsOnASequencerHost() {
    CpuLayout layout = CpuLayout.chooseForSequencerHost(CpuList.parse("0-7"));

    assertThat(layout.sequencerCpus()).containsExactly(List.of(3, 2, 1));
    assertThat(layout.guardCpus()).containsExactly(4);
    assertThat(layout.spareCpus()).containsExactly(5, 6, 7);
  }

  private static void checkLayout(
      CpuLayout layout, List<Integer> allowedCpus, int minimumCpuCount) {
    assertThat(layout.isDedicated()).isEqualTo(allowedCpus.size() >= minimumCpuCount);
    if (!layout.isDedicated()) {
      assertThat(layout.getBoundNanos()).isGreaterThan(ClusterConfig.DEFAULT_BOUND_NANOS);
      return;
    }
    List<Integer> assignedCpus = new ArrayList<>(layout.backgroundCpus());
    layout.sequencerCpus().forEach(assignedCpus::addAll);
    assignedCpus.addAll(layout.guardCpus());
    assignedCpus.addAll(layout.spareCpus());
    assertThat(assignedCpus.stream().sorted().toList()).isEqualTo(allowedCpus);
    assertThat(layout.backgroundCpus()).contains(0).containsAll(layout.replicaCpus());
    assertThat(layout.spareCpus()).hasSizeGreaterThanOrEqualTo(3);
  }
}
