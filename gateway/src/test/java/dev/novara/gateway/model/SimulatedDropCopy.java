package dev.novara.gateway.model;

import static dev.novara.gateway.FixMessages.createReceivedMessage;
import static dev.novara.gateway.FixMessages.getValue;

import dev.novara.gateway.dropcopy.DropCopySession;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.CloseHelper;
import quickfix.Message;

/** A firm's drop copy engine, which continues at any gateway as docs/fix.md says. */
public final class SimulatedDropCopy {
  public final int firm;

  private final FixSimulation simulation;
  private final Set<String> execIds = new LinkedHashSet<>();
  private ModelGateway gateway;
  private Connection connection;
  private DropCopySession session;
  private long resumeStep = 1;

  public SimulatedDropCopy(FixSimulation simulation, int firm) {
    this.simulation = simulation;
    this.firm = firm;
    reconnect();
  }

  /** Abandons the connection with its unread output. */
  public void reconnect() {
    CloseHelper.close(session);
    gateway = simulation.gateways[simulation.random.nextInt(simulation.gateways.length)];
    connection = new Connection(new Socket(), null);
    String fields =
        "35=A 34=1 49=FIRM%d 56=NOVARA-COPY 98=0 108=120 141=Y 7007=%d".formatted(firm, resumeStep);
    try {
      session =
          new DropCopySession(
              Logon.parse(createReceivedMessage(fields), 0),
              connection,
              gateway.createLog(),
              gateway.agent::postTickSizeQuery,
              simulation.venue.clock,
              simulation.venue::getTimeMicros);
    } catch (ProtocolException exception) {
      throw new AssertionError(exception);
    }
  }

  /** Continues no later than at {@code firstStep}, as after a restore. */
  public void rewind(long firstStep) {
    resumeStep = Math.min(resumeStep, firstStep);
    reconnect();
  }

  public void poll() {
    for (byte[] bytes; (bytes = connection.pollOutput()) != null; ) {
      for (Message message : SimulatedFirm.parseMessages(bytes)) {
        if (message.isApp()) {
          execIds.add(getValue(message, 17));
          resumeStep = Long.parseLong(getValue(message, 17).split("-", 2)[0]);
        }
      }
    }
    if (session.isEnded() || !List.of(simulation.gateways).contains(gateway)) {
      reconnect();
    }
    session.poll();
  }

  /** Catches up with a venue without faults, and returns each ExecID once. */
  public List<String> readAllExecIds() {
    for (int count = 0; count < 100; count++) {
      simulation.tick();
      poll();
    }
    return List.copyOf(execIds);
  }
}
