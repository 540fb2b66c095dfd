package dev.novara.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpinnerCpusTest {
  @Test
  void eachConfiguredCpuOfAHostHasOneSpinner() {
    List<ClusterConfig.Replica> replicas =
        List.of(
            createReplica("first", 1, List.of(0, 1, 2)),
            createReplica("first", 2, List.of(0, 1, 2)),
            createReplica("first", 3, List.of(5)),
            createReplica("second", 1, List.of(0, 1)),
            createReplica("third", 1, List.of()));

    assertThat(
            IntStream.range(0, 5)
                .mapToObj(index -> ReplicaProcess.selectSpinnerCpus(replicas, index)))
        .containsExactly(List.of(0, 2), List.of(1), List.of(5), List.of(0, 1), List.of());
  }

  private static ClusterConfig.Replica createReplica(String host, int port, List<Integer> cpus) {
    return new ClusterConfig.Replica(host, port, port + 100, Path.of("replica" + port), cpus);
  }
}
