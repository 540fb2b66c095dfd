package dev.novara.gateway.orders;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.EventKind;
import dev.novara.client.Side;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.gateway.store.Json;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EventListTest {
  private final Random random = new Random(1);
  private final FinalStep step = new FinalStep(1, 1, 1, 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 127, 128, 129, 255, 256, 257, 1000})
  void aStepStoresItsEventsAsAnyListDoes(int eventCount) {
    List<Event> events = addRandomEvents(eventCount);
    assertEvents(step, events);

    byte[] bytes = Json.encodeValue(step);

    assertThat(bytes)
        .asString(UTF_8)
        .contains("\"events\":" + new String(Json.encodeValue(events), UTF_8) + ",");
    assertEvents(Json.decodeValue(bytes, FinalStep.class), events);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 200, 1000})
  void aRemovalOfOrdersKeepsTheOtherEventsInOrder(int eventCount) {
    List<Event> events = addRandomEvents(eventCount);
    assertThat(step.events.get(0)).isEqualTo(events.getFirst());

    step.removeOrdersAbove(0);

    assertEvents(step, events.stream().filter(event -> event.bookOrderId() <= 0).toList());
  }

  private static void assertEvents(FinalStep actual, List<Event> expectedEvents) {
    assertThat(actual.events.stream().toList()).isEqualTo(expectedEvents);
    assertThat(actual.events.size()).isEqualTo(expectedEvents.size());
    for (int index = 0; index < expectedEvents.size(); index++) {
      assertThat(actual.events.get(index)).isEqualTo(expectedEvents.get(index));
    }
  }

  private List<Event> addRandomEvents(int count) {
    List<Event> events = Stream.generate(this::createEvent).limit(count).toList();
    step.events.addAll(events);
    return events;
  }

  private Event createEvent() {
    return new Event(
        List.of(EventKind.values()).get(random.nextInt(3)),
        random.nextInt(),
        random.nextLong(),
        random.nextBoolean() ? Side.BUY : Side.SELL,
        random.nextInt(),
        random.nextInt());
  }
}
