package dev.novara.peers.exchangecore;

import dev.novara.peers.common.CpuAffinity;
import exchange.core2.core.common.cmd.OrderCommand;
import exchange.core2.core.orderbook.IOrderBook;

/** Single-thread throughput of OrderBookDirectImpl over a pre-generated flow. */
public final class BookBenchmark {
  private static void applyCommands(OrderFlow flow, IOrderBook book, int startIndex, int endIndex) {
    OrderCommand command = new OrderCommand();
    for (int index = startIndex; index < endIndex; index++) {
      flow.fillCommand(command, index);
      IOrderBook.processCommand(book, command);
    }
  }

  public static void main(String[] arguments) {
    int flowCount = 20_000_000;
    OrderFlow flow = new OrderFlow(flowCount);
    CpuAffinity.pinCurrentThread(Integer.toString(Integer.getInteger("peer.first.cpu") + 1));
    for (int runIndex = 0; runIndex < 6; runIndex++) {
      IOrderBook book = OrderFlow.createBook();
      applyCommands(flow, book, 0, OrderFlow.RESTING_COUNT);
      long startNs = System.nanoTime();
      applyCommands(flow, book, OrderFlow.RESTING_COUNT, flow.commandCount);
      long elapsedNs = System.nanoTime() - startNs;
      System.out.printf(
          "%s msgs_per_s=%.0f ns_per_msg=%.1f state_hash_matches=%b%n",
          runIndex == 0 ? "warmup" : "book",
          flowCount * 1e9 / elapsedNs,
          (double) elapsedNs / flowCount,
          book.stateHash() == flow.expectedStateHash);
    }
  }
}
