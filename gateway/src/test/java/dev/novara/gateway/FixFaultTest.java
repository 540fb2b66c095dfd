package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.getType;
import static dev.novara.gateway.FixMessages.getValue;
import static dev.novara.gateway.GatewayCluster.GATEWAY;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.CommandResult;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.platform.process.Counters;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import quickfix.Message;

/** Executions through a real cluster whose processes are killed. */
final class FixFaultTest {
  private static final int TRADER_COUNT = 6;
  private static final int WINDOW_SIZE = 8;

  private final AtomicInteger fillCount = new AtomicInteger();
  private final Set<String> execIds = ConcurrentHashMap.newKeySet();
  private volatile boolean isStopping;

  @Test
  void executionsEqualTheTradeRecordAfterKillsAndAReboot() throws Exception {
    try (var venue = new GatewayCluster();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Trader> traders = new ArrayList<>();
      List<Future<Void>> results = new ArrayList<>();
      for (int index = 0; index < TRADER_COUNT; index++) {
        traders.add(new Trader(venue.createClient(), index < 2 ? " 7002=Y" : ""));
        results.add(executor.submit(traders.getLast()));
      }
      try {
        waitForFills(results);
        venue.cluster.kill(GATEWAY);
        venue.restartGateway();
        waitForFills(results);
        int activeIndex = venue.cluster.findActiveSequencer().orElseThrow();
        venue.cluster.kill(new Member(Role.SEQUENCER, activeIndex));
        waitForFills(results);
        rebootHost(venue);
        waitForFills(results);
      } finally {
        isStopping = true;
      }
      for (Future<Void> result : results) {
        result.get();
      }
      for (Trader trader : traders) {
        trader.cancelAllOrders();
        assertThat(trader.fills)
            .as("fills of firm %d", trader.client.firm)
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(readTrades(venue, trader.client.firm));
      }
    }
  }

  @Test
  void reportsRevocationsBusyAndCancelOnDisconnect() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient().logOn(" 7001=Y 7002=Y");
        var maker = venue.createClient().logOn("")) {
      maker.exchange("35=D 11=m 54=2 44=100 38=5", "150=0");
      List<Member> replicas = Members.listByRole(venue.config, Role.REPLICA);
      List<Member> sequencers = Members.listByRole(venue.config, Role.SEQUENCER);
      // A paused replica never reads the block of this order, so the next epoch revokes it.
      replicas.forEach(venue.cluster::pause);
      long requestCount = countIngressRequests(venue);
      client.send("35=D 11=a 54=1 44=100 38=2");
      waitUntil(() -> countIngressRequests(venue) > requestCount);
      sequencers.forEach(venue.cluster::kill);
      replicas.forEach(venue.cluster::kill);
      long busyCount = venue.readGatewayCounter("fix_busy_requests_total");
      client.send("35=D 11=b 54=1 44=99 38=1");
      waitUntil(() -> venue.readGatewayCounter("fix_busy_requests_total") > busyCount);
      replicas.forEach(venue.cluster::restart);
      sequencers.forEach(venue.cluster::restart);
      List<String> rejectedIds = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        rejectedIds.add(getValue(client.expect("150=8 58=busy"), 11));
      }
      assertThat(rejectedIds).containsExactlyInAnyOrder("a", "b");
      client.exchange("35=D 11=b 54=1 44=99 38=1", "7004=P", "7004=F", "150=0 11=b");

      venue.cluster.kill(GATEWAY);
      waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
      CommandResult.runNovara(
              "order",
              "-c",
              venue.cluster.getConfigFile(),
              "--side=buy",
              "--price=100",
              "--quantity=1")
          .assertSuccess();
      venue.restartGateway();
      client.logOn("").expect("150=4 11=b 58=cancel_on_disconnect 97=");
      maker.logOn("").expect("150=F 11=m 32=1 14=1 151=4 97=");

      client.close();
      venue.cluster.getProcess(GATEWAY).getProcess().destroy();
      maker.expect("35=5");
      maker.send("35=5");
      waitUntil(() -> !venue.cluster.getProcess(GATEWAY).isAlive());
      venue.runCommand("firm", "cancel-all", "--firm", maker.firm);
      IoUtil.delete(
          venue.config.gateways().getFirst().directory().resolve("cache").toFile(), false);
      venue.restartGateway();
      maker.logOn("").expect("150=4 11=m 97=");
      maker.exchange("35=H 11=m 54=2", "150=I 97=");
    }
  }

  private static long countIngressRequests(GatewayCluster venue) {
    String name = Counters.formatName("ingress_requests_total", "shard", 0);
    return Members.listByRole(venue.config, Role.SEQUENCER).stream()
        .flatMap(member -> venue.cluster.readCounters(member).stream())
        .mapToLong(counters -> counters.getValue(name))
        .sum();
  }

  private void waitForFills(List<Future<Void>> results) throws Exception {
    int expectedCount = fillCount.get() + 300;
    waitUntil(() -> fillCount.get() >= expectedCount || results.stream().anyMatch(Future::isDone));
    for (Future<Void> result : results) {
      if (result.isDone()) {
        result.get();
      }
    }
  }

  /** Kills the processes of the sequencer's host, and deletes their shared memory. */
  private static void rebootHost(GatewayCluster venue) {
    List<Member> members =
        Members.listAll(venue.config).stream()
            .filter(member -> member.role() != Role.REPLICA)
            .toList();
    members.forEach(venue.cluster::kill);
    IoUtil.delete(venue.config.sequencers().getFirst().laneDirectory().toFile(), false);
    members.forEach(venue.cluster::restart);
  }

  /** Returns the trade id, order id, price and quantity of each side that is the firm's. */
  private static List<String> readTrades(GatewayCluster venue, int firm) {
    List<String> trades = new ArrayList<>();
    for (Map<String, String> row : venue.readTrades(firm)) {
      for (String role : List.of("maker", "taker")) {
        if (row.get(role + "_firm").equals(Integer.toString(firm))) {
          trades.add(
              Stream.of("trade_id", role + "_order_id", "price", "quantity")
                  .map(row::get)
                  .toList()
                  .toString());
        }
      }
    }
    return trades;
  }

  /** Sends random orders, replacements and cancels, and checks each report against the earlier. */
  private final class Trader implements Callable<Void> {
    final FixClient client;
    final List<String> fills = new ArrayList<>();

    private final String logonFields;
    private final Random random;
    private final Set<String> unansweredIds = new HashSet<>();
    private final Set<String> openNoticeIds = new HashSet<>();
    private final Map<String, Message> openOrders = new HashMap<>();
    private final Map<String, Integer> filledQuantities = new HashMap<>();
    private final Map<String, String> requestedQuantities = new HashMap<>();
    private int nextId;

    Trader(FixClient client, String logonFields) {
      this.client = client;
      this.logonFields = logonFields;
      random = new Random(client.firm);
    }

    @Override
    public Void call() throws Exception {
      while (true) {
        try {
          client.logOn(logonFields);
          while (!isStopping || !unansweredIds.isEmpty()) {
            if (!isStopping && unansweredIds.size() < WINDOW_SIZE) {
              sendRequest();
            } else {
              checkReport(client.receive());
            }
          }
          return null;
        } catch (SocketTimeoutException exception) {
          throw exception;
        } catch (IOException exception) {
          if (isStopping) {
            throw exception;
          }
          Thread.sleep(50);
        }
      }
    }

    /** Every report of the run precedes the answer to this request, or follows from it. */
    void cancelAllOrders() throws Exception {
      unansweredIds.add("last");
      client.send("35=q 11=last 530=7");
      while (!unansweredIds.isEmpty() || !openOrders.isEmpty()) {
        checkReport(client.receive());
      }
      assertThat(openNoticeIds).isEmpty();
      client.close();
    }

    private void sendRequest() throws IOException {
      String id = Integer.toString(nextId++);
      String quantity = Integer.toString(1 + random.nextInt(20));
      String terms = " 11=%s 44=%d 38=%s".formatted(id, 98 + random.nextInt(5), quantity);
      unansweredIds.add(id);
      requestedQuantities.put(id, quantity);
      if (openOrders.isEmpty() || random.nextBoolean()) {
        client.send("35=D 54=" + (1 + random.nextInt(2)) + terms);
        return;
      }
      Message order = List.copyOf(openOrders.values()).get(random.nextInt(openOrders.size()));
      String target = " 41=" + getValue(order, 11) + " 54=" + getValue(order, 54);
      client.send(random.nextInt(4) == 0 ? "35=F 11=" + id + target : "35=G" + terms + target);
    }

    private void checkReport(Message report) throws Exception {
      assertThat(getType(report)).as("type of %s", report).isIn("8", "9", "r");
      String execType = getValue(report, 150);
      String execId = getValue(report, 17);
      if (execType.equals("I")) {
        boolean isOpening = getValue(report, 7004).equals("P");
        assertThat(isOpening ? openNoticeIds.add(execId) : openNoticeIds.remove(execId)).isTrue();
        return;
      }
      boolean isAnswer = unansweredIds.remove(getValue(report, 11));
      if (execType.isEmpty() || "058".contains(execType)) {
        assertThat(isAnswer).as("%s is a first answer", report).isTrue();
      }
      if (execType.isEmpty()) {
        return;
      }
      assertThat(execIds.add(execId)).as("%s is new", report).isTrue();
      String orderId = getValue(report, 37);
      if (execType.equals("F")) {
        fills.add(
            List.of(
                    getValue(report, 527),
                    getValue(report, 198),
                    getValue(report, 31),
                    getValue(report, 32))
                .toString());
        filledQuantities.merge(orderId, report.getInt(32), Integer::sum);
        fillCount.incrementAndGet();
      }
      int filledQuantity = filledQuantities.getOrDefault(orderId, 0);
      assertThat(report.getInt(14)).as("CumQty of %s", report).isEqualTo(filledQuantity);
      assertThat(report.getInt(38)).isGreaterThanOrEqualTo(filledQuantity);
      if (execType.equals("5")) {
        int requestedQuantity = Integer.parseInt(requestedQuantities.get(getValue(report, 11)));
        assertThat(report.getInt(38)).isEqualTo(Math.max(requestedQuantity, filledQuantity));
      }
      if (report.getInt(151) == 0) {
        openOrders.remove(orderId);
      } else {
        openOrders.put(orderId, report);
      }
    }
  }
}
