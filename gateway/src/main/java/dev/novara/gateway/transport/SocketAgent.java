package dev.novara.gateway.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;

/**
 * A thread that reads, parses and writes for some FIX connections that have logged on. Each gets
 * one bounded turn in a cycle.
 */
final class SocketAgent implements Agent {
  /** An agent must return to its runner, which may have to stop. */
  private static final long WAIT_MILLIS = 100;

  private final Selector selector;
  private final Queue<SessionSocket> scheduledSockets = new ConcurrentLinkedQueue<>();
  private final List<SessionSocket> cycleSockets = new ArrayList<>();
  private final AtomicBoolean isWaiting = new AtomicBoolean();

  SocketAgent() throws IOException {
    selector = Selector.open();
  }

  /** Gives {@code socket} a turn in the next cycle. Any thread may call it. */
  void scheduleTurn(SessionSocket socket) {
    if (socket.isScheduled.compareAndSet(false, true)) {
      scheduledSockets.add(socket);
      if (isWaiting.get() && isWaiting.getAndSet(false)) {
        selector.wakeup();
      }
    }
  }

  @Override
  public int doWork() {
    selectSockets();
    for (SessionSocket socket; (socket = scheduledSockets.poll()) != null; ) {
      cycleSockets.add(socket);
    }
    for (SessionSocket socket : cycleSockets) {
      socket.isScheduled.set(false);
      if (socket.runTurn(selector)) {
        scheduleTurn(socket);
      }
    }
    int count = cycleSockets.size();
    cycleSockets.clear();
    return count;
  }

  @Override
  public void onClose() {
    CloseHelper.quietClose(selector);
  }

  @Override
  public String roleName() {
    return "fix-sockets";
  }

  private void selectSockets() {
    try {
      isWaiting.set(true);
      if (scheduledSockets.isEmpty()) {
        selector.select(this::handleKey, WAIT_MILLIS);
      } else {
        isWaiting.set(false);
        selector.selectNow(this::handleKey);
      }
      isWaiting.set(false);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void handleKey(SelectionKey key) {
    isWaiting.set(false);
    var socket = (SessionSocket) key.attachment();
    socket.markSelected();
    scheduleTurn(socket);
  }
}
