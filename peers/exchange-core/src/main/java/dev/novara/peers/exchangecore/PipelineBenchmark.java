package dev.novara.peers.exchangecore;

import dev.novara.peers.common.CpuAffinity;
import dev.novara.peers.common.LatencyFormat;
import exchange.core2.core.ExchangeApi;
import exchange.core2.core.ExchangeCore;
import exchange.core2.core.common.CoreWaitStrategy;
import exchange.core2.core.common.OrderType;
import exchange.core2.core.common.api.*;
import exchange.core2.core.common.api.binary.BatchAddSymbolsCommand;
import exchange.core2.core.common.cmd.*;
import exchange.core2.core.common.config.*;
import exchange.core2.core.orderbook.OrderBookDirectImpl;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;

/**
 * Open-loop load through ExchangeApi with risk checks enabled and journaling disabled. Arguments:
 * latency|throughput rate:seconds...; the first two phases are warm-up.
 */
public final class PipelineBenchmark {
  private static final Histogram LATENCY = new Histogram(100_000_000_000L, 3);
  private static final AtomicLong COMPLETED_INDEX = new AtomicLong();
  private static long resultCount, failureCount;
  private static volatile long phaseEndIndex;

  private static void recordResult(OrderCommand command, long sequence) {
    if (command.command == OrderCommandType.PLACE_ORDER
        || command.command == OrderCommandType.CANCEL_ORDER
        || command.command == OrderCommandType.MOVE_ORDER) {
      LATENCY.recordValue(System.nanoTime() - command.timestamp);
      if (command.resultCode != CommandResultCode.SUCCESS) {
        failureCount++;
      }
      if (++resultCount == phaseEndIndex) {
        COMPLETED_INDEX.set(resultCount);
      }
    }
  }

  private static void submitCommand(ExchangeApi api, OrderFlow flow, int index, long scheduledNs) {
    int orderId = flow.orderIds[index];
    long userId = OrderFlow.getUserId(orderId);
    byte type = flow.types[index];
    ApiCommand command =
        type == OrderFlow.CANCEL
            ? new ApiCancelOrder(orderId, userId, OrderFlow.SYMBOL_ID)
            : type == OrderFlow.REPLACE
                ? new ApiMoveOrder(orderId, flow.prices[index], userId, OrderFlow.SYMBOL_ID)
                : ApiPlaceOrder.builder()
                    .orderId(orderId)
                    .uid(userId)
                    .symbol(OrderFlow.SYMBOL_ID)
                    .price(flow.prices[index])
                    .size(flow.sizes[index])
                    .reservePrice(OrderFlow.RESERVE_PRICE)
                    .action(OrderFlow.getAction(orderId))
                    .orderType(type == OrderFlow.IOC ? OrderType.IOC : OrderType.GTC)
                    .build();
    command.timestamp = scheduledNs;
    api.submitCommand(command);
  }

  private static long getCollectionCount() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }

  /** Returns the elapsed nanoseconds from the first submission to the last result. */
  private static long runPhase(
      ExchangeApi api, OrderFlow flow, int startIndex, int count, double intervalNs) {
    phaseEndIndex = startIndex + count;
    long startNs = System.nanoTime(), nowNs = startNs;
    for (int offset = 0; offset < count; offset++) {
      long scheduledNs = startNs + (long) (offset * intervalNs);
      while (nowNs < scheduledNs) {
        nowNs = System.nanoTime();
      }
      submitCommand(api, flow, startIndex + offset, scheduledNs);
    }
    while (COMPLETED_INDEX.get() < startIndex + count) {
      Thread.onSpinWait();
    }
    return System.nanoTime() - startNs;
  }

  public static void main(String[] arguments) throws Exception {
    int firstCpu = Integer.getInteger("peer.first.cpu");
    double[] rates = new double[arguments.length];
    int[] counts = new int[arguments.length];
    int flowCount = 0;
    for (int index = 1; index < arguments.length; index++) {
      String[] phase = arguments[index].split(":");
      rates[index] = Double.parseDouble(phase[0]);
      counts[index] = (int) (rates[index] * Double.parseDouble(phase[1]));
      flowCount += counts[index];
    }
    OrderFlow flow = new OrderFlow(flowCount);
    AtomicInteger nextCpu = new AtomicInteger(firstCpu + 1);
    // The thread factory is replaced because the bundled one selects CPUs itself.
    PerformanceConfiguration performance =
        (arguments[0].equals("latency")
                ? PerformanceConfiguration.latencyPerformanceBuilder()
                : PerformanceConfiguration.throughputPerformanceBuilder())
            .matchingEnginesNum(1)
            .riskEnginesNum(Integer.getInteger("peer.risk.engine.count", 1))
            .waitStrategy(CoreWaitStrategy.BUSY_SPIN)
            .orderBookFactory(OrderBookDirectImpl::new)
            .threadFactory(
                task ->
                    CpuAffinity.createThreadFactory(Integer.toString(nextCpu.getAndIncrement()))
                        .newThread(task))
            .build();
    ExchangeCore core =
        ExchangeCore.builder()
            .resultsConsumer(PipelineBenchmark::recordResult)
            .exchangeConfiguration(
                ExchangeConfiguration.defaultBuilder().performanceCfg(performance).build())
            .build();
    core.startup();
    ExchangeApi api = core.getApi();
    api.submitBinaryDataAsync(new BatchAddSymbolsCommand(OrderFlow.SYMBOL)).get();
    for (long userId = 1; userId <= OrderFlow.USER_COUNT; userId++) {
      api.submitCommandAsync(ApiAddUser.builder().uid(userId).build()).get();
      for (int currency = 1; currency <= 2; currency++) {
        api.submitCommandAsync(
                ApiAdjustUserBalance.builder()
                    .uid(userId)
                    .currency(currency)
                    .amount(1L << 52)
                    .transactionId(currency)
                    .build())
            .get();
      }
    }
    System.out.printf(
        "# preset=%s ring=%d group_limit=%d risk_engines=%d%n",
        arguments[0],
        performance.getRingBufferSize(),
        performance.getMsgsInGroupLimit(),
        performance.getRiskEnginesNum());
    CpuAffinity.pinCurrentThread(Integer.toString(firstCpu));
    CpuAffinity.pinBackgroundThreads(
        ProcessHandle.current().pid(), (firstCpu + 8) + "-" + (firstCpu + 11));
    runPhase(api, flow, 0, OrderFlow.RESTING_COUNT, 1000);
    int startIndex = OrderFlow.RESTING_COUNT;
    for (int index = 1; index < arguments.length; index++) {
      LATENCY.reset();
      long collectionCount = getCollectionCount();
      long elapsedNs = runPhase(api, flow, startIndex, counts[index], 1e9 / rates[index]);
      startIndex += counts[index];
      System.out.printf(
          "%s offered=%.0f count=%d achieved=%.0f failures=%d gc_count=%d over_5us=%.2f%% | schedule_us %s%n",
          index <= 2 ? "warmup" : "load",
          rates[index],
          counts[index],
          counts[index] * 1e9 / elapsedNs,
          failureCount,
          getCollectionCount() - collectionCount,
          100 - LATENCY.getPercentileAtOrBelowValue(5000),
          LatencyFormat.formatPercentiles(LATENCY));
    }
    Runtime.getRuntime().halt(0);
  }
}
