package dev.novara.peers.aeron;

import dev.novara.peers.common.CpuAffinity;
import dev.novara.peers.common.LatencyFormat;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.cluster.codecs.EventCode;
import io.aeron.logbuffer.Header;
import java.nio.ByteBuffer;
import java.util.StringJoiner;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Open-loop client with 32-byte messages. Arguments: shmDirectory driverCpu,clientCpu,backgroundCpu
 * nodePids phase...; a phase is rate:seconds or "failover". The first two phases are warm-up.
 */
public final class LoadClient implements EgressListener {
  private static final int MESSAGE_LENGTH = 32;
  private static final long SECOND_NS = 1_000_000_000L;
  private final UnsafeBuffer message = new UnsafeBuffer(ByteBuffer.allocateDirect(MESSAGE_LENGTH));
  private final Histogram scheduleLatency = new Histogram(100 * SECOND_NS, 3);
  private final Histogram offerLatency = new Histogram(100 * SECOND_NS, 3);
  private AeronCluster cluster;
  private long responseCount, lastResponseNs, phaseId, newLeaderCount;
  private long killNs = Long.MAX_VALUE, recoveryNs;

  public void onMessage(
      long sessionId, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
    if (buffer.getLong(offset + 16) != phaseId) {
      return;
    }
    lastResponseNs = System.nanoTime();
    long offerNs = buffer.getLong(offset + 8);
    scheduleLatency.recordValue(lastResponseNs - buffer.getLong(offset));
    offerLatency.recordValue(lastResponseNs - offerNs);
    responseCount++;
    if (recoveryNs == 0 && newLeaderCount > 0 && offerNs > killNs) {
      recoveryNs = lastResponseNs;
    }
  }

  public void onNewLeader(
      long sessionId, long termId, int leaderMemberId, String ingressEndpoints) {
    newLeaderCount++;
  }

  public void onSessionEvent(
      long correlationId,
      long sessionId,
      long termId,
      int leaderMemberId,
      EventCode code,
      String detail) {
    System.out.println("session_event code=" + code + " detail=" + detail);
  }

  private boolean offerMessage(long scheduledNs, long nowNs) {
    message.putLong(0, scheduledNs);
    message.putLong(8, nowNs);
    message.putLong(16, phaseId);
    return cluster.offer(message, 0, MESSAGE_LENGTH) > 0;
  }

  private void resetPhase() {
    phaseId++;
    responseCount = 0;
    newLeaderCount = 0;
    scheduleLatency.reset();
    offerLatency.reset();
  }

  /**
   * Back-pressured messages are retried and retain their scheduled time, which avoids coordinated
   * omission.
   */
  private void runLoad(long rate, double seconds) {
    resetPhase();
    double intervalNs = 1e9 / rate;
    long startNs = System.nanoTime(), endNs = startNs + (long) (seconds * 1e9), nowNs;
    long sentCount = 0, rejectedOfferCount = 0;
    while ((nowNs = System.nanoTime()) < endNs) {
      for (int batchIndex = 0; batchIndex < 32; batchIndex++) {
        long scheduledNs = startNs + (long) (sentCount * intervalNs);
        if (scheduledNs > nowNs) {
          break;
        }
        if (!offerMessage(scheduledNs, nowNs)) {
          rejectedOfferCount++;
          break;
        }
        sentCount++;
      }
      for (int pollIndex = 0; pollIndex < 8 && cluster.pollEgress() > 0; pollIndex++) {}
    }
    while (responseCount < sentCount && System.nanoTime() < endNs + 5 * SECOND_NS) {
      cluster.pollEgress();
    }
    System.out.printf(
        "%s offered=%d seconds=%.1f achieved=%.0f unanswered=%d rejected_offers=%d elections=%d | schedule_us %s | offer_us %s%n",
        phaseId <= 2 ? "warmup" : "load",
        rate,
        seconds,
        responseCount * 1e9 / (lastResponseNs - startNs),
        sentCount - responseCount,
        rejectedOfferCount,
        newLeaderCount,
        LatencyFormat.formatPercentiles(scheduleLatency),
        LatencyFormat.formatPercentiles(offerLatency));
  }

  /**
   * Sends 10,000 msgs/s, sends SIGKILL to the leader after 1 s, and times the first response from
   * the new leader.
   */
  private void runFailover(String[] nodePids) {
    resetPhase();
    ProcessHandle leader =
        ProcessHandle.of(Long.parseLong(nodePids[cluster.leaderMemberId()])).orElseThrow();
    long startNs = System.nanoTime(),
        scheduledNs = startNs,
        nowNs,
        sentCount = 0,
        rejectedOfferCount = 0;
    while ((nowNs = System.nanoTime())
            < startNs + Long.getLong("peer.failover.timeout.s", 18) * SECOND_NS
        && !cluster.isClosed()
        && (recoveryNs == 0 || nowNs < recoveryNs + SECOND_NS)) {
      if (killNs == Long.MAX_VALUE && nowNs > startNs + SECOND_NS) {
        killNs = nowNs;
        leader.destroyForcibly();
      }
      if (nowNs >= scheduledNs) {
        if (offerMessage(scheduledNs, nowNs)) {
          sentCount++;
        } else {
          rejectedOfferCount++;
        }
        scheduledNs += 100_000;
      }
      cluster.pollEgress();
    }
    while (System.nanoTime() < nowNs + SECOND_NS && !cluster.isClosed()) {
      cluster.pollEgress();
    }
    System.out.printf(
        "failover failover_ms=%.0f offered_successfully_but_unanswered=%d rejected_offers=%d elections=%d session_closed=%b%n",
        recoveryNs == 0 ? Double.NaN : (recoveryNs - killNs) / 1e6,
        sentCount - responseCount,
        rejectedOfferCount,
        newLeaderCount,
        cluster.isClosed());
  }

  public static void main(String[] arguments) {
    int exitCode = 0;
    try {
      String aeronDirectory = arguments[0] + "/client";
      String[] cpus = arguments[1].split(","), nodePids = arguments[2].split(",");
      EchoNode.launchDriver(aeronDirectory, cpus[0], new BusySpinIdleStrategy());
      StringJoiner endpoints = new StringJoiner(",");
      for (int index = 0; index < nodePids.length; index++) {
        endpoints.add(index + "=" + EchoNode.formatEndpoint(index, 0));
      }
      String channelOptions = System.getProperty("peer.channel.options");
      LoadClient client = new LoadClient();
      client.cluster =
          AeronCluster.connect(
              new AeronCluster.Context()
                  .aeronDirectoryName(aeronDirectory)
                  .egressListener(client)
                  .messageTimeoutNs(5 * SECOND_NS)
                  .isIngressExclusive(true)
                  .egressChannel("aeron:udp?endpoint=127.0.0.1:23190|" + channelOptions)
                  .ingressChannel("aeron:udp?" + channelOptions)
                  .ingressEndpoints(endpoints.toString()));
      CpuAffinity.pinCurrentThread(cpus[1]);
      for (int index = 3; index < arguments.length; index++) {
        String[] phase = arguments[index].split(":");
        if (phase[0].equals("failover")) {
          client.runFailover(nodePids);
        } else {
          client.runLoad((long) Double.parseDouble(phase[0]), Double.parseDouble(phase[1]));
        }
        if (index == 3) {
          for (String nodePid : nodePids) {
            CpuAffinity.pinBackgroundThreads(Long.parseLong(nodePid), cpus[2]);
          }
          CpuAffinity.pinBackgroundThreads(ProcessHandle.current().pid(), cpus[2]);
        }
      }
    } catch (RuntimeException exception) {
      exception.printStackTrace();
      exitCode = 1;
    }
    Runtime.getRuntime().halt(exitCode);
  }
}
