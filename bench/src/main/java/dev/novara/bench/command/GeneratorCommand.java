package dev.novara.bench.command;

import dev.novara.bench.Deadlines;
import dev.novara.bench.load.FixLoadClient;
import dev.novara.bench.load.GeneratorAgent;
import dev.novara.bench.load.LaneDriver;
import dev.novara.bench.load.LoadClient;
import dev.novara.bench.load.RecordingRing;
import dev.novara.bench.load.RunControl;
import dev.novara.bench.load.RunPlan;
import dev.novara.bench.load.RunPlan.ThreadPlan;
import dev.novara.bench.load.SessionGroup;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.RemoteClient;
import dev.novara.client.RemoteConfig;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedQueries;
import dev.novara.client.remote.GatewayConnector;
import dev.novara.cluster.command.ExtensionCommand;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.RemoteConfigs;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.platform.thread.CpuList;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A generator process of {@code bench}. It runs until it is killed. */
@Command(name = "bench-client", hidden = true)
public final class GeneratorCommand implements ExtensionCommand {
  @Option(names = "--config", required = true)
  private Path configFile = Path.of("");

  @Option(names = "--lane-directory", required = true)
  private Path laneDirectory = Path.of("");

  @Option(names = "--run-directory", required = true)
  private Path runDirectory = Path.of("");

  @Option(names = "--index", required = true)
  private int processIndex;

  /** Where the compilers and the unpinned threads run once the lanes are open. */
  @Option(names = "--background-cpus", required = true)
  private String backgroundCpus = "";

  /** Set if the book may already hold orders and ids of this process's firms. */
  @Option(names = "--adopt-orders")
  private boolean isAdoptingOrders;

  @Option(names = "--via")
  private Via via = Via.LANES;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig config = ClusterFile.read(configFile);
    var directory = new RunDirectory(runDirectory);
    RunPlan plan = directory.readPlan();
    List<ThreadPlan> threads =
        plan.threads().stream().filter(thread -> thread.processIndex() == processIndex).toList();
    List<List<LaneDriver>> driversByThread =
        threads.parallelStream()
            .map(thread -> createDrivers(config, directory, plan, thread.lanes()))
            .toList();
    List<LaneDriver> drivers = driversByThread.stream().flatMap(List::stream).toList();
    waitUntilSettled(drivers);
    // A FIX session cannot name the orders of other programs.
    if (isAdoptingOrders && via != Via.FIX) {
      adoptOpenOrders(config, drivers);
    }

    RunControl control = RunControl.open(directory.getControlFile());
    List<GeneratorAgent> agents =
        driversByThread.stream().map(group -> new GeneratorAgent(plan, control, group)).toList();
    // Empties the young generation, so that no collection is due during the run.
    System.gc();
    CpuAffinity.restrictProcess(CpuList.parse(backgroundCpus));
    var agentThreads = new AgentThreads();
    for (int index = 0; index < threads.size(); index++) {
      ThreadPlan thread = threads.get(index);
      agentThreads.start(agents.get(index), plan.createIdleStrategy(thread), thread.cpu());
    }
    Thread.currentThread().join();
    return 0;
  }

  private List<LaneDriver> createDrivers(
      ClusterConfig config, RunDirectory directory, RunPlan plan, List<Integer> lanes) {
    if (via == Via.FIX) {
      return createFixDrivers(config, directory, plan, lanes);
    }
    SessionGroup sessions = via == Via.BINARY ? new SessionGroup() : null;
    List<LaneDriver> drivers = new ArrayList<>();
    for (int lane : lanes) {
      var options =
          new LaneClientOptions()
              .setOpenCapacity(plan.computeOpenCapacity(lane, config.finalityBoundNanos()));
      drivers.add(
          new LaneDriver(
              plan.workload(),
              lane,
              RecordingRing.openForWriting(directory.getLaneRecording(lane)),
              listener ->
                  sessions == null
                      ? openLane(config, directory, lane, listener, options)
                      : sessions.addSession(
                          RemoteClient.open(RemoteConfigs.read(config, lane), listener, options))));
    }
    return drivers;
  }

  private static List<LaneDriver> createFixDrivers(
      ClusterConfig config, RunDirectory directory, RunPlan plan, List<Integer> firms) {
    ClusterConfig.Gateway gateway = config.gateways().getFirst();
    SSLContext tlsContext = GatewayConnector.createContext(gateway.directory().resolve("tls.crt"));
    var sessions = new SessionGroup();
    List<LaneDriver> drivers = new ArrayList<>();
    for (int firm : firms) {
      RemoteConfig remote = RemoteConfigs.read(config, firm, ClusterConfig.Gateway::port);
      drivers.add(
          new LaneDriver(
              plan.workload(),
              firm,
              RecordingRing.openForWriting(directory.getLaneRecording(firm)),
              (recorder, flow) ->
                  new FixLoadClient(
                      remote, tlsContext, gateway.symbol(), sessions, recorder, flow)));
    }
    return drivers;
  }

  private LoadClient openLane(
      ClusterConfig config,
      RunDirectory directory,
      int lane,
      LaneListener listener,
      LaneClientOptions options) {
    options
        .setStateFile(directory.getClientState(lane))
        .setFeed(ReplicaFeed.open(config.keyDirectory(), lane, config.getFeedAddresses()));
    return new LoadClient.Local(LaneClient.open(laneDirectory, lane, listener, options));
  }

  /** The benchmark ends this process if the lanes never connect. */
  @SuppressWarnings("ThreadPriorityCheck")
  private static void waitUntilSettled(List<LaneDriver> drivers) {
    // A settled client still needs polls: it may select the input of others.
    while (drivers.stream().filter(LaneDriver::pollAndCheckSettled).count() < drivers.size()) {
      Thread.yield();
    }
  }

  private static void adoptOpenOrders(ClusterConfig config, List<LaneDriver> drivers) {
    drivers.parallelStream()
        .forEach(
            driver ->
                Deadlines.waitUntil(() -> tryAdoptOpenOrders(config, driver), Long.MAX_VALUE));
  }

  /** Returns false while no replica can answer, as during a fault that takes the quorum away. */
  private static boolean tryAdoptOpenOrders(ClusterConfig config, LaneDriver driver) {
    try (FeedQueries queries = ReplicaProbe.createQueries(config)) {
      driver.adoptOpenOrders(queries);
      return true;
    } catch (FeedException exception) {
      System.err.println("cannot read the open orders yet: " + exception.getMessage());
      return false;
    }
  }
}
