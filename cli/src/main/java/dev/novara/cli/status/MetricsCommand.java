package dev.novara.cli.status;

import dev.novara.cluster.command.ConfigOption;
import dev.novara.cluster.command.ShutdownSignal;
import dev.novara.cluster.config.Members;
import dev.novara.protocol.NovaraException;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "metrics",
    description = "Serves the counters of this host's processes to Prometheus.")
public final class MetricsCommand implements Callable<Integer> {
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);
  private static final Duration HEALTH_INTERVAL = Duration.ofSeconds(5);

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(names = "--host", description = "The address to listen on. Default: ${DEFAULT-VALUE}.")
  private String host = "127.0.0.1";

  @Option(
      names = "--port",
      description = "The port to listen on; 0 selects a free one. Default: ${DEFAULT-VALUE}.")
  private int port = 9470;

  @Option(
      names = "--per-lane",
      description =
          "Serves a series for each lane. Whoever reaches the port can then tell who sent a step.")
  private boolean exposesLanes;

  @Override
  public Integer call() throws InterruptedException {
    var reloader = new ConfigReloader(configOption.getFile());
    Members.leavePinnedCpus(reloader.getConfig());
    var statusReader = new RepeatedStatusReader();
    var health = new HealthCollector(() -> statusReader.readStatus(reloader.getConfig()).health());
    var registry = new PrometheusRegistry();
    registry.register(new CountersCollector(reloader::getConfig, exposesLanes));
    registry.register(health);
    HTTPServer server = startServer(registry, host, port);
    startRepeating("config-reload", RELOAD_INTERVAL, reloader::reloadConfig);
    startRepeating("health", HEALTH_INTERVAL, health::updateHealth);
    ShutdownSignal.registerStopAction(server::close);
    System.out.println("Serving http://" + host + ":" + server.getPort() + "/metrics");
    ShutdownSignal.waitForExit();
    return 0;
  }

  private static void startRepeating(String threadName, Duration interval, Runnable task) {
    Thread.ofPlatform()
        .name(threadName)
        .daemon()
        .start(
            () -> {
              while (true) {
                try {
                  task.run();
                } catch (RuntimeException exception) {
                  System.getLogger(MetricsCommand.class.getName())
                      .log(Level.WARNING, threadName + " failed", exception);
                }
                LockSupport.parkNanos(interval.toNanos());
              }
            });
  }

  static HTTPServer startServer(PrometheusRegistry registry, String host, int port) {
    try {
      return HTTPServer.builder()
          .inetAddress(InetAddress.getByName(host))
          .port(port)
          .registry(registry)
          // A request occupies its thread while it is read, so slow clients would exhaust a pool.
          .executorService(Executors.newVirtualThreadPerTaskExecutor())
          .buildAndStart();
    } catch (IOException | IllegalArgumentException exception) {
      throw new NovaraException(
          "cannot listen on " + host + ":" + port + ": " + exception.getMessage(), exception);
    }
  }
}
