package dev.novara.simulator;

import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.IngressEndpoint;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressSession;
import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.ingress.InputAge;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.simulator.FinalLog.Input;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The production endpoints of a gateway, behind client connections that are queues in memory. */
final class GatewayService extends Service {
  /** What a client sends. */
  sealed interface Command {}

  /** {@code writerMode} is null for a session that writes no gateway records. */
  record Bind(long clientId, long token, long timeoutNanos, @Nullable BindMode writerMode)
      implements Command {
    Bind(long clientId, long token, long timeoutNanos) {
      this(clientId, token, timeoutNanos, null);
    }
  }

  record Request(long token, Input input, int slackNanos) implements Command {}

  /** The request expires {@code freshNanos} after the gateway has read it. */
  record TimedRequest(long token, Input input, long freshNanos) implements Command {}

  record SendRecord(long token, DirectBuffer bytes) implements Command {}

  record Heartbeat() implements Command {}

  record Close() implements Command {}

  /** What a client receives. */
  sealed interface Notice {}

  record Bound(long token, long fenceStep) implements Notice {}

  record Unbound(UnbindCause cause, long challenge) implements Notice {}

  record Response(long result, long detail) implements Notice {}

  record Fill(FinalLog.Event event) implements Notice {}

  record Credit(int byteCount) implements Notice {}

  record Finality(long finalStep) implements Notice {}

  /** A socket's input, whose kernel records the arrival of data also during a pause. */
  static final class CommandQueue implements InputAge {
    private final Queue<Command> queue = new ArrayDeque<>();
    private final Scheduler scheduler;
    private long arrivalNanos;

    private CommandQueue(Scheduler scheduler) {
      this.scheduler = scheduler;
    }

    void add(Command command) {
      queue.add(command);
      if (!(command instanceof Close)) {
        arrivalNanos = scheduler.getNowNanos();
      }
    }

    @Nullable Command poll() {
      return queue.poll();
    }

    int size() {
      return queue.size();
    }

    @Override
    public long measureNanos() {
      return scheduler.getNowNanos() - arrivalNanos;
    }
  }

  /** A connection of one firm's client. A paused gateway leaves its commands in the queue. */
  static final class Connection implements IngressSession.Listener {
    final CommandQueue commands;
    final Queue<Notice> notices = new ArrayDeque<>();
    private final int firm;
    private @Nullable IngressSession session;

    /** The last session that was bound, which reserves the firm. */
    private @Nullable IngressSession boundSession;

    private long timeoutNanos;

    private Connection(int firm, Scheduler scheduler) {
      this.firm = firm;
      commands = new CommandQueue(scheduler);
    }

    @Override
    public void onBound(long token, long fenceStep) {
      boundSession = session;
      notices.add(new Bound(token, fenceStep));
    }

    @Override
    public void onUnbound(UnbindCause cause, long challenge) {
      notices.add(new Unbound(cause, challenge));
    }

    @Override
    public void onResponses(DirectBuffer buffer, int offset, int count) {
      for (int index = 0; index < count; index++) {
        long[] words = readWords(buffer, offset, index, IngressMessages.RESPONSE_BYTES);
        notices.add(new Response(words[0], words[1]));
      }
    }

    @Override
    public void onEvents(DirectBuffer buffer, int offset, int count) {
      for (int index = 0; index < count; index++) {
        long[] words = readWords(buffer, offset, index, IngressMessages.EVENT_BYTES);
        notices.add(new Fill(new FinalLog.Event(words[0], words[1], words[2], words[3])));
      }
    }

    @Override
    public void onFinality(long finalStep) {
      notices.add(new Finality(finalStep));
    }

    @Override
    public void onRecordCredit(int byteCount) {
      notices.add(new Credit(byteCount));
    }

    private static long[] readWords(DirectBuffer buffer, int offset, int index, int recordBytes) {
      return IntStream.range(0, recordBytes / Long.BYTES)
          .mapToLong(word -> IngressMessages.getWord(buffer, offset + index * recordBytes, word))
          .toArray();
    }
  }

  /** The tick size that its next process states, or null for none. */
  @Nullable BigDecimal tickSize;

  private final int index;
  private final Host host;
  private final IngressShards shards;
  private final IngressTiming timing;
  private final List<InetSocketAddress> addresses;

  /** By shard, the connections of the running process. */
  private final List<List<Connection>> connections = new ArrayList<>();

  GatewayService(
      Cluster cluster, int index, Host host, IngressShards shards, IngressTiming timing) {
    super(cluster.environment, cluster.network, "gateway" + index);
    this.index = index;
    this.host = host;
    this.shards = shards;
    this.timing = timing;
    addresses =
        Stream.generate(() -> cluster.network.allocateAddress(host))
            .limit(shards.shardCount())
            .toList();
  }

  InetSocketAddress getAddress(int shard) {
    return addresses.get(shard);
  }

  /** A connection to a gateway that does not run stays silent. */
  Connection connect(int firm) {
    var connection = new Connection(firm, environment.scheduler());
    if (isReady()) {
      connections.get(shards.findShard(firm)).add(connection);
    }
    return connection;
  }

  @Override
  Host getHost() {
    return host;
  }

  @Override
  String describeState() {
    return "running";
  }

  @Override
  void runMain(SimulatedProcess process) {
    connections.clear();
    for (InetSocketAddress address : addresses) {
      Network network = createNetwork(process, Principal.ofGateway(index));
      network.listen(address);
      var endpoint = new IngressEndpoint(network, process, timing);
      if (tickSize != null) {
        endpoint.setTickSize(tickSize);
      }
      List<Connection> shardConnections = new ArrayList<>();
      connections.add(shardConnections);
      process.startDutyCycle(
          () -> {
            int workCount = 0;
            for (Connection connection : List.copyOf(shardConnections)) {
              for (Command command; (command = connection.commands.poll()) != null; workCount++) {
                if (!runCommand(endpoint, connection, command, process.nanoTime())) {
                  shardConnections.remove(connection);
                }
              }
            }
            return workCount + endpoint.poll(0);
          },
          SimulatedProcess.POLLING_NANOS);
    }
  }

  private static DirectBuffer encodeRequest(Input input, int slackNanos) {
    var record = new UnsafeBuffer(new byte[IngressMessages.REQUEST_BYTES]);
    record.putLong(0, IngressMessages.packRequestHeader(input.header(), slackNanos));
    record.putLong(Long.BYTES, input.clientOrderId());
    record.putLong(2 * Long.BYTES, input.targetOrderId());
    record.putLong(3 * Long.BYTES, input.priceQuantity());
    return record;
  }

  /** Returns false if the connection has ended. */
  private static boolean runCommand(
      IngressEndpoint endpoint, Connection connection, Command command, long nowNanos) {
    IngressSession session = connection.session;
    switch (command) {
      case Bind bind -> {
        connection.timeoutNanos = bind.timeoutNanos;
        connection.session =
            bind.writerMode != null
                ? endpoint.bindWriter(
                    connection.firm,
                    bind.clientId,
                    bind.token,
                    bind.timeoutNanos,
                    bind.writerMode,
                    connection)
                : endpoint.bind(
                    connection.firm, bind.clientId, bind.token, bind.timeoutNanos, connection);
      }
      case Request(long token, Input input, int slackNanos) when session != null ->
          session.sendRequests(token, encodeRequest(input, slackNanos), 0, 1);
      case TimedRequest(long token, Input input, long freshNanos) when session != null ->
          session.sendTimedRequest(token, encodeRequest(input, 0), 0, nowNanos + freshNanos);
      case SendRecord(long token, DirectBuffer bytes) when session != null ->
          session.sendRecord(token, bytes, 0, bytes.capacity());
      case Close _ -> {
        if (session != null) {
          session.close();
        }
        if (connection.boundSession != null) {
          connection.boundSession.close();
        }
        return false;
      }
      default -> {}
    }
    if (connection.timeoutNanos > 0) {
      endpoint.markLive(connection.firm, connection.timeoutNanos, connection.commands);
    }
    return true;
  }
}
