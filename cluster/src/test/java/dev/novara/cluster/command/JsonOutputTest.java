package dev.novara.cluster.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonOutputTest {
  record Sample(long safeValue, long largeValue, List<Long> values, Map<String, Long> counters) {}

  @Test
  void quotesExactlyTheIntegersThatADoubleCanRound() throws JsonProcessingException {
    long limit = 1L << 53;
    var sample =
        new Sample(limit - 1, limit, List.of(1 - limit, Long.MIN_VALUE), Map.of("a", limit + 1));
    String expected =
        """
        {"safe_value":9007199254740991,"large_value":"9007199254740992",\
        "values":[-9007199254740991,"-9223372036854775808"],"counters":{"a":"9007199254740993"}}""";

    assertThat(JsonOutput.getMapper().writeValueAsString(sample)).isEqualTo(expected);
    assertThat(JsonOutput.getMapper().<JsonNode>valueToTree(sample).toString()).isEqualTo(expected);
  }
}
