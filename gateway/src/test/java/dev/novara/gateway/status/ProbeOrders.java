package dev.novara.gateway.status;

import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderClient;
import dev.novara.client.OrderRequest;
import dev.novara.client.RemoteClient;
import dev.novara.client.RequestType;
import dev.novara.client.Response;
import dev.novara.client.Side;
import dev.novara.cluster.config.RemoteConfigs;
import dev.novara.gateway.FixClient;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sends one order through each interface, and repeats each until it is final. */
final class ProbeOrders implements AutoCloseable {
  enum Interface {
    LANE,
    BINARY,
    FIX
  }

  private static final long RETRY_MILLIS = 100;

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Set<Interface> finalInterfaces = ConcurrentHashMap.newKeySet();
  private volatile Throwable lastFailure;

  /** Each {@code probeIndex} has its own three firms. */
  ProbeOrders(ClusterConfig config, int probeIndex, Path directory) {
    int firm = 3 * probeIndex;
    LaneClientOptions options =
        new LaneClientOptions()
            .setOpenCapacity(64)
            .setStateFile(directory.resolve(probeIndex + ".state"));
    Path laneDirectory = config.sequencers().getFirst().laneDirectory();
    startProbe(
        Interface.LANE,
        () -> {
          var listener = new FinalityListener();
          return sendOrder(LaneClient.open(laneDirectory, 0, listener, options), listener, firm);
        });
    startProbe(
        Interface.BINARY,
        () -> {
          var listener = new FinalityListener();
          var remoteOptions = new LaneClientOptions().setOpenCapacity(64);
          return sendOrder(
              RemoteClient.open(RemoteConfigs.read(config, firm + 1), listener, remoteOptions),
              listener,
              firm + 1);
        });
    startProbe(Interface.FIX, () -> sendFixOrder(config.gateways().getFirst(), firm + 2));
  }

  Set<Interface> getFinalInterfaces() {
    Set<Interface> interfaces = EnumSet.noneOf(Interface.class);
    interfaces.addAll(finalInterfaces);
    return interfaces;
  }

  @Override
  public String toString() {
    return "final " + finalInterfaces + ", last failure " + lastFailure;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void startProbe(Interface probedInterface, Callable<Boolean> attempt) {
    var unused =
        executor.submit(
            () -> {
              while (!tryAttempt(attempt)) {
                Thread.sleep(RETRY_MILLIS);
              }
              return finalInterfaces.add(probedInterface);
            });
  }

  private boolean tryAttempt(Callable<Boolean> attempt) throws Exception {
    try {
      return attempt.call();
    } catch (IOException | NovaraException | AssertionError failure) {
      lastFailure = failure;
      return false;
    }
  }

  private static boolean sendOrder(OrderClient client, FinalityListener listener, int firm)
      throws InterruptedException {
    try (client) {
      while (!listener.isFinal) {
        if (!client.hasOpenResults()) {
          long id = System.currentTimeMillis();
          client.offer(new OrderRequest().setOrder(firm, id, RequestType.IOC, Side.BUY, 1, 1));
        }
        Thread.sleep(2);
        client.poll();
      }
      return true;
    }
  }

  private static boolean sendFixOrder(ClusterConfig.Gateway gateway, int firm) throws Exception {
    try (var client = new FixClient(gateway.host(), gateway.port(), gateway.directory(), firm)) {
      client
          .logOn(" 141=Y")
          .exchange("35=D 11=" + System.nanoTime() + " 54=1 44=1 38=1", "35=8 150=0");
      return true;
    }
  }

  private static final class FinalityListener implements LaneListener {
    private boolean isFinal;

    @Override
    public void onResponse(Response response) {}

    @Override
    public void onFinal(Response response) {
      isFinal = true;
    }

    @Override
    public void onEventGap(long firstStep, long lastStep) {}
  }
}
