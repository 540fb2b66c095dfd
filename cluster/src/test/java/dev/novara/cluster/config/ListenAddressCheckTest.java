package dev.novara.cluster.config;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ListenAddressCheckTest {
  private static final Map<String, InetAddress> ADDRESSES =
      Map.of(
          "own", InetAddress.ofLiteral("127.0.1.1"),
          "localhost", InetAddress.ofLiteral("127.0.0.1"),
          "127.0.0.1", InetAddress.ofLiteral("127.0.0.1"),
          "0.0.0.0", InetAddress.ofLiteral("0.0.0.0"),
          "remote", InetAddress.ofLiteral("192.0.2.1"));

  @ParameterizedTest
  @ValueSource(strings = {"remote", "unknown"})
  void refusesANameOfALoopbackAddressBesideAnotherHost(String peer) {
    assertThatThrownBy(
            () -> ListenAddressCheck.checkHost("own", List.of("own", peer), ADDRESSES::get))
        .hasMessageContainingAll("own", "127.0.1.1", peer);
  }

  @ParameterizedTest
  @CsvSource({
    "own, localhost",
    "own, 0.0.0.0",
    "127.0.0.1, remote",
    "localhost, remote",
    "remote, own"
  })
  void acceptsOneHostOrAnExplicitAddress(String host, String peer) {
    assertThatNoException()
        .isThrownBy(() -> ListenAddressCheck.checkHost(host, List.of(host, peer), ADDRESSES::get));
  }
}
