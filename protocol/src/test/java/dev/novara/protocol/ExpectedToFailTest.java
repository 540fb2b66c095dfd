package dev.novara.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedToFailTest {
  @Test
  void namedFailureSkipsTheTest() {
    assertThatThrownBy(() -> checkFailure(new AssertionError("expected: 0\n but was: 1")))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void otherFailedAssertionFailsTheTest() {
    assertThatThrownBy(() -> checkFailure(new AssertionError("expected: 0\n but was: 2")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("does not match");
  }

  @Test
  void exceptionWithTheNamedMessageFailsTheTest() {
    var exception = new IllegalStateException("expected: 0 but was: 1");
    assertThatThrownBy(() -> checkFailure(exception)).isSameAs(exception);
  }

  @Test
  void successFailsTheTest() {
    assertThatThrownBy(() -> checkInvocation(() -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the test passed");
  }

  private static void checkFailure(Throwable failure) throws Throwable {
    checkInvocation(
        () -> {
          throw failure;
        });
  }

  private static void checkInvocation(Invocation<Void> invocation) throws Throwable {
    ExpectedToFail.Interceptor.checkFailure(invocation, "a cause", "expected: 0 but was: 1");
  }
}
