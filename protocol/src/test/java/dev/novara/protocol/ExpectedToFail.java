package dev.novara.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks the test of a known issue. It is reported as skipped if it fails as {@link #failure}
 * describes. It fails if it passes, or if any other assertion fails, such as one of its set-up.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedToFail.Interceptor.class)
public @interface ExpectedToFail {
  /** The cause of the known issue. */
  String value();

  /**
   * A regular expression that must occur in the message of the {@link AssertionError}, after each
   * run of whitespace in the message is replaced by one space.
   */
  String failure();

  /** Runs the annotated test, and checks its failure. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> invocationContext,
        ExtensionContext context)
        throws Throwable {
      ExpectedToFail annotation =
          context.getRequiredTestMethod().getAnnotation(ExpectedToFail.class);
      checkFailure(invocation, annotation.value(), annotation.failure());
    }

    static void checkFailure(Invocation<Void> invocation, String cause, String failurePattern)
        throws Throwable {
      try {
        invocation.proceed();
      } catch (AssertionError error) {
        String message = String.valueOf(error.getMessage()).replaceAll("\\s+", " ");
        if (Pattern.compile(failurePattern).matcher(message).find()) {
          throw new TestAbortedException("known issue: " + cause, error);
        }
        throw new AssertionError("the failure does not match '" + failurePattern + "'", error);
      }
      throw new AssertionError("the test passed: remove @ExpectedToFail and the known issue");
    }
  }
}
