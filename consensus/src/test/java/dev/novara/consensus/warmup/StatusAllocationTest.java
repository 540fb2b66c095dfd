package dev.novara.consensus.warmup;

import static dev.novara.protocol.runtime.AllocationAssertions.assertSteadyStateAllocatesNothing;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.codec.MessageHeaderDecoder;
import dev.novara.consensus.codec.ReplicaStatusDecoder;
import dev.novara.consensus.proposer.ProposerEndpoint;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** A collection stops the round thread, so the replication thread must not allocate either. */
class StatusAllocationTest implements Network.Handler {
  private record Frame(Connection connection, DirectBuffer buffer) {}

  private final ScriptedCluster cluster = ScriptedCluster.createServing();
  private final List<Frame> statuses = new ArrayList<>();

  @Test
  void aPeriodicStatusAllocatesNothing() {
    cluster.addSteps(0, 5);
    cluster.runTimeouts(1);
    MemoryCluster.Sequencer sequencer = cluster.sequencers.remove(0);
    for (int cycle = 0; cycle < MemoryCluster.CYCLES_PER_TIMEOUT / 2; cycle++) {
      cluster.runCycle();
    }
    sequencer.network().poll(this, 0);
    assertThat(statuses).isNotEmpty();
    Frame status = statuses.getFirst();
    ProposerEndpoint endpoint = sequencer.endpoint();

    assertSteadyStateAllocatesNothing(
        () -> endpoint.onFrame(status.connection, status.buffer, 0, status.buffer.capacity()));
  }

  @Override
  public void onConnected(Connection connection) {
    throw new AssertionError("unexpected connection");
  }

  @Override
  public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
    if (new MessageHeaderDecoder().wrap(buffer, offset).templateId()
        == ReplicaStatusDecoder.TEMPLATE_ID) {
      statuses.add(new Frame(connection, buffer));
    }
  }

  @Override
  public void onClosed(Connection connection, boolean isRefused) {
    throw new AssertionError("unexpected close");
  }
}
