package dev.novara.audit.fix;

import dev.novara.audit.fix.DropCopyRecord.Session;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Records one firm's drop copy on its own thread, in short sessions at random gateways. Most
 * continue at the last ExecID; the others start at an earlier step, or at the next one.
 */
public final class DropCopyRecorder {
  private static final long REPLY_TIMEOUT_NANOS = 10_000_000_000L;
  private static final long MAX_SESSION_NANOS = 3_000_000_000L;

  private final List<ClusterConfig.Gateway> gateways;
  private final DropCopyRecord record;
  private final SplittableRandom random;
  private final String password = UUID.randomUUID().toString();
  private final Set<String> execIds = ConcurrentHashMap.newKeySet();
  private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::runSessions);
  private volatile boolean isStopping;

  /** The recorder has every trade before this step. */
  private long resumeStep = 1;

  public DropCopyRecorder(int firm, List<ClusterConfig.Gateway> gateways, long seed) {
    this.gateways = gateways;
    record = new DropCopyRecord(firm, new ArrayList<>());
    random = new SplittableRandom(seed << 24 ^ firm);
  }

  /** Call it after the first start of gateway 0, which creates the directory of the passwords. */
  public void start() throws IOException {
    Files.writeString(
        getGatewayDirectory().resolve("passwords/firm" + record.firm() + ".drop-copy-password"),
        password);
    thread.start();
  }

  /** Returns whether it has received each fill of {@code fixRecord}. */
  public boolean hasFillsOf(FixRecord fixRecord) {
    return fixRecord.reports().stream()
        .filter(report -> report.get(Tag.EXEC_TYPE).equals("F"))
        .allMatch(report -> execIds.contains(report.get(Tag.EXEC_ID)));
  }

  public DropCopyRecord stop() throws InterruptedException {
    isStopping = true;
    thread.join();
    return record;
  }

  private void runSessions() {
    while (!isStopping) {
      ClusterConfig.Gateway gateway = gateways.get(random.nextInt(gateways.size()));
      long requestedStep =
          switch (random.nextInt(8)) {
            case 0 -> 0;
            case 1 -> random.nextLong(1, resumeStep + 1);
            default -> resumeStep;
          };
      try (var connection =
          new FixConnection(
              new InetSocketAddress(gateway.host(), gateway.port()),
              getGatewayDirectory().resolve("tls.crt"))) {
        connection.writeMessage(createLogon(requestedStep));
        recordSession(connection, requestedStep);
      } catch (IOException _) {
        // A fault has ended the connection.
      }
      LockSupport.parkNanos(random.nextLong(20_000_000, 200_000_000));
    }
  }

  /** It ends before the first Heartbeat is due. */
  private void recordSession(FixConnection connection, long requestedStep) throws IOException {
    List<FixMessage> messages = new ArrayList<>();
    long endNanos = System.nanoTime() + REPLY_TIMEOUT_NANOS;
    while (!isStopping && System.nanoTime() < endNanos) {
      FixMessage message = connection.readMessage();
      if (message == null) {
        continue;
      }
      if (message.getType().equals("5")) {
        return;
      }
      if (messages.isEmpty()) {
        record.sessions().add(new Session(requestedStep, messages));
        endNanos = System.nanoTime() + random.nextLong(MAX_SESSION_NANOS);
      }
      messages.add(message);
      if (message.getType().equals("AE") && requestedStep != 0) {
        execIds.add(message.get(Tag.EXEC_ID));
        resumeStep = Math.max(resumeStep, message.getStep());
      }
    }
  }

  private FixMessage createLogon(long requestedStep) {
    return FixMessage.create("A")
        .set(Tag.SENDER_COMP_ID, "FIRM" + record.firm())
        .set(Tag.TARGET_COMP_ID, "NOVARA-COPY")
        .set(Tag.MSG_SEQ_NUM, 1)
        .set(Tag.SENDING_TIME, FixMessage.formatNow())
        .set(Tag.ENCRYPT_METHOD, 0)
        .set(Tag.HEART_BT_INT, 30)
        .set(Tag.RESET_SEQ_NUM_FLAG, "Y")
        .set(Tag.PASSWORD, password)
        .set(Tag.FIRST_STEP, requestedStep);
  }

  private Path getGatewayDirectory() {
    return gateways.getFirst().directory();
  }
}
