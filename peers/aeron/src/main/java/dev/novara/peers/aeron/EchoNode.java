package dev.novara.peers.aeron;

import dev.novara.peers.common.CpuAffinity;
import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.aeron.logbuffer.Header;
import java.io.File;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpLock;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.YieldingIdleStrategy;

/**
 * One cluster member: media driver, archive, consensus module and echo service. Arguments: memberId
 * nodeCount shmDirectory dataDirectory senderCpu,archiveCpu,consensusCpu,serviceCpu,receiverCpu The
 * driver uses SHARED threading when receiverCpu is absent and DEDICATED threading otherwise.
 */
public final class EchoNode implements ClusteredService {
  private Cluster cluster;

  static String formatEndpoint(int memberId, int portOffset) {
    return "127.0.0.1:" + (23100 + memberId * 10 + portOffset);
  }

  /** Busy-spins when cpus[index] is exclusive to one agent, and yields when it is shared. */
  static IdleStrategy createIdleStrategy(String[] cpus, int index) {
    long agentCount = Arrays.stream(cpus).filter(cpus[index]::equals).count();
    return agentCount == 1 ? new BusySpinIdleStrategy() : new YieldingIdleStrategy();
  }

  static MediaDriver launchDriver(String aeronDirectory, String cpu, IdleStrategy idleStrategy) {
    return MediaDriver.launch(
        new MediaDriver.Context()
            .aeronDirectoryName(aeronDirectory)
            .threadingMode(ThreadingMode.SHARED)
            .sharedIdleStrategy(idleStrategy)
            .sharedThreadFactory(CpuAffinity.createThreadFactory(cpu))
            .dirDeleteOnStart(true));
  }

  public static void main(String[] arguments) throws Exception {
    int memberId = Integer.parseInt(arguments[0]);
    int nodeCount = Integer.parseInt(arguments[1]);
    String aeronDirectory = arguments[2] + "/node" + memberId;
    File dataDirectory = new File(arguments[3], "node" + memberId);
    String[] cpus = arguments[4].split(",");
    String channelOptions = System.getProperty("peer.channel.options");
    StringBuilder members = new StringBuilder();
    for (int index = 0; index < nodeCount; index++) {
      members.append(index);
      for (int portOffset = 0; portOffset < 5; portOffset++) {
        members.append(',').append(formatEndpoint(index, portOffset));
      }
      members.append('|');
    }
    if (cpus.length == 4) {
      launchDriver(aeronDirectory, cpus[0], createIdleStrategy(cpus, 0));
    } else {
      MediaDriver.launch(
          new MediaDriver.Context()
              .aeronDirectoryName(aeronDirectory)
              .dirDeleteOnStart(true)
              .threadingMode(ThreadingMode.DEDICATED)
              .conductorIdleStrategy(new SleepingIdleStrategy(100_000))
              .senderIdleStrategy(createIdleStrategy(cpus, 0))
              .senderThreadFactory(CpuAffinity.createThreadFactory(cpus[0]))
              .receiverIdleStrategy(createIdleStrategy(cpus, 4))
              .receiverThreadFactory(CpuAffinity.createThreadFactory(cpus[4])));
    }
    Archive.launch(
        new Archive.Context()
            .aeronDirectoryName(aeronDirectory)
            .archiveDir(new File(dataDirectory, "archive"))
            .controlChannel("aeron:udp?endpoint=" + formatEndpoint(memberId, 4))
            .replicationChannel("aeron:udp?endpoint=127.0.0.1:0")
            .archiveClientContext(
                new AeronArchive.Context().controlResponseChannel("aeron:udp?endpoint=127.0.0.1:0"))
            .localControlChannel("aeron:ipc?term-length=64k")
            .recordingEventsEnabled(false)
            .threadingMode(ArchiveThreadingMode.SHARED)
            .idleStrategySupplier(() -> createIdleStrategy(cpus, 1))
            .threadFactory(CpuAffinity.createThreadFactory(cpus[1])));
    AeronArchive.Context archiveClient =
        new AeronArchive.Context()
            .lock(NoOpLock.INSTANCE)
            .controlRequestChannel("aeron:ipc?term-length=64k")
            .controlResponseChannel("aeron:ipc?term-length=64k")
            .aeronDirectoryName(aeronDirectory);
    File clusterDirectory = new File(dataDirectory, "cluster");
    ConsensusModule.launch(
        new ConsensusModule.Context()
            .aeronDirectoryName(aeronDirectory)
            .clusterMemberId(memberId)
            .clusterMembers(members.toString())
            .clusterDir(clusterDirectory)
            .ingressChannel("aeron:udp?" + channelOptions)
            .logChannel("aeron:udp?" + channelOptions)
            .replicationChannel("aeron:udp?endpoint=127.0.0.1:0")
            .archiveContext(archiveClient.clone())
            .idleStrategySupplier(() -> createIdleStrategy(cpus, 2))
            .threadFactory(CpuAffinity.createThreadFactory(cpus[2]))
            .errorHandler(Throwable::printStackTrace));
    ClusteredServiceContainer.launch(
        new ClusteredServiceContainer.Context()
            .aeronDirectoryName(aeronDirectory)
            .clusterDir(clusterDirectory)
            .archiveContext(archiveClient.clone())
            .clusteredService(new EchoNode())
            .idleStrategySupplier(() -> createIdleStrategy(cpus, 3))
            .threadFactory(CpuAffinity.createThreadFactory(cpus[3]))
            .errorHandler(Throwable::printStackTrace));
    // Upper bound on the process lifetime if run.sh does not terminate it.
    Thread.sleep(150_000);
    Runtime.getRuntime().halt(0);
  }

  public void onSessionMessage(
      ClientSession session,
      long timestamp,
      DirectBuffer buffer,
      int offset,
      int length,
      Header header) {
    long result;
    while ((result = session.offer(buffer, offset, length)) == Publication.BACK_PRESSURED
        || result == Publication.ADMIN_ACTION) {
      cluster.idleStrategy().idle();
    }
  }

  public void onStart(Cluster cluster, Image snapshotImage) {
    this.cluster = cluster;
  }

  public void onRoleChange(Cluster.Role role) {
    System.out.println(System.currentTimeMillis() + " role=" + role);
  }

  public void onSessionOpen(ClientSession session, long timestamp) {}

  public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}

  public void onTimerEvent(long correlationId, long timestamp) {}

  public void onTakeSnapshot(ExclusivePublication publication) {}

  public void onTerminate(Cluster cluster) {}
}
