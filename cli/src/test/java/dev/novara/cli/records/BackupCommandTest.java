package dev.novara.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.net.MemberEntry;
import dev.novara.protocol.net.Principal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackupCommandTest {
  private static final String LOCAL_HOST = "127.0.0.1";
  private static final String REMOTE_HOST = "192.0.2.1";

  @Test
  void directoryOfAReplicaThatHasLeftThisHostIsNotRead() {
    var replica = new ClusterConfig.Replica(LOCAL_HOST, 1, 2, Path.of("replica2"), List.of());

    assertThat(BackupCommand.isLocal(replica, createEntry())).isTrue();
    assertThat(BackupCommand.isLocal(replica, createEntry(LOCAL_HOST, REMOTE_HOST))).isFalse();
    assertThat(BackupCommand.isLocal(replica, createEntry(REMOTE_HOST, LOCAL_HOST))).isTrue();
  }

  private static MemberEntry createEntry(String... hosts) {
    List<MemberEntry.Address> addresses =
        Stream.of(hosts).map(host -> new MemberEntry.Address(host, List.of(1, 2))).toList();
    return new MemberEntry(Principal.ofReplica(2), 9, 9, false, List.of(), addresses);
  }
}
