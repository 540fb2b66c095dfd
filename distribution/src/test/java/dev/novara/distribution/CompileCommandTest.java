package dev.novara.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JVM ignores a compile command whose method was renamed, and the code then runs slower. */
class CompileCommandTest {
  @ParameterizedTest
  @ValueSource(strings = {"common", "replica", "sequencer"})
  void eachCommandNamesAMethodThatExists(String role) throws IOException {
    Path file = Path.of(System.getProperty("novara.home"), "conf", "jvm", role + ".options");
    List<String> patterns =
        Files.readAllLines(file).stream()
            .filter(line -> line.startsWith("-XX:CompileCommand=") && line.contains("::"))
            .map(line -> line.substring(line.indexOf(',') + 1))
            .toList();

    assertThat(patterns).isNotEmpty().allMatch(CompileCommandTest::matchesMethod);
  }

  @Test
  void checkDetectsARenamedMethodAndARenamedClass() {
    assertThat(matchesMethod("dev.novara.book.OrderBook::commit*")).isTrue();
    assertThat(matchesMethod("dev.novara.book.OrderBook::commitAll")).isFalse();
    assertThat(matchesMethod("dev.novara.book.Absent::*")).isFalse();
  }

  private static boolean matchesMethod(String pattern) {
    String[] parts = pattern.split("::", 2);
    try {
      Class<?> type = Class.forName(parts[0], false, CompileCommandTest.class.getClassLoader());
      return Arrays.stream(type.getDeclaredMethods())
          .map(Method::getName)
          .anyMatch(name -> name.matches(parts[1].replace("*", ".*")));
    } catch (ClassNotFoundException _) {
      return false;
    }
  }
}
