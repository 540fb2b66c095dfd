package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BlockingCallsTest {
  @Test
  void publishesHeartbeatsUntilTheCallHasEnded() {
    var heartbeats = new Semaphore(0);
    var hasEnded = new AtomicBoolean();

    BlockingCalls.runWithHeartbeats(
        () -> {
          heartbeats.acquireUninterruptibly(3);
          hasEnded.set(true);
        },
        heartbeats::release,
        1000);

    assertThat(hasEnded).isTrue();
  }

  @Test
  void passesOnTheFailureOfTheCall() {
    var failure = new IllegalStateException("the flush failed");
    Runnable call =
        () -> {
          throw failure;
        };

    assertThatThrownBy(() -> BlockingCalls.runWithHeartbeats(call, () -> {}, 1000))
        .isSameAs(failure);
  }
}
