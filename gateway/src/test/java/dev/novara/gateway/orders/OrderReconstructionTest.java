package dev.novara.gateway.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.EventKind;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.OpenOrders;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The marker is step 10, and a query at step 20 finds order 7 with a quantity of 5. */
final class OrderReconstructionTest {
  private final OrderReconstruction subject =
      new OrderReconstruction(
          10, List.of(new OpenOrders(20, 7, false, List.of(new OpenOrders.Order(7, 0, 100, 5)))));

  @Test
  void anOlderOrderRegainsOnlyTheFillsBetweenTheMarkerAndTheQuery() {
    addFill(9, 7, 1);
    addFill(11, 6, 3);
    addFill(20, 7, 2);
    addFill(21, 7, 4);
    assertThat(subject.getOrders().values())
        .extracting(order -> order.orderId + ":" + order.getLeavesQuantity())
        .containsExactlyInAnyOrder("6:3", "7:7");
  }

  @Test
  void aReplacementThatKeepsTheQuantityHasThatOfItsTarget() {
    var step = new FinalStep(1, 1, 8, 1);
    step.result =
        new FinalStep.Result(
            7,
            RequestType.REPLACE,
            OrderFlags.KEEP_QUANTITY,
            6,
            100,
            9,
            ResultCode.RESTING,
            6L << 32);
    step.isOrderResting = true;
    subject.addStep(step);
    addFill(9, 7, 1);
    assertThat(subject.getOrders().values())
        .extracting(order -> order.filledQuantity + "/" + order.quantity)
        .containsExactly("1/6");
  }

  @Test
  void anOrderAfterAResetOfIdsDoesNotReplaceAnOlderOneWithItsId() {
    addFill(11, 7, 4);
    addReset(subject, 12, 7, 6);
    var step = new FinalStep(1, 1, 13, 1);
    step.result = new FinalStep.Result(7, RequestType.LIMIT, 0, 0, 100, 8, ResultCode.RESTING, 0);
    step.isOrderResting = true;
    subject.addStep(step);
    addFill(14, 7, 3);

    assertThat(subject.getOrders().values())
        .extracting(order -> order.orderId + ":" + order.getLeavesQuantity())
        .containsExactly("7:10");
  }

  @Test
  void onlyThePagesBeforeAResetOfIdsHaveOlderOrders() {
    var reconstruction =
        new OrderReconstruction(
            10,
            List.of(
                new OpenOrders(11, 7, true, List.of(new OpenOrders.Order(3, 0, 100, 2))),
                new OpenOrders(20, 7, false, List.of(new OpenOrders.Order(7, 0, 100, 5)))));

    addReset(reconstruction, 12, 3, 2);

    assertThat(reconstruction.getOrders().values())
        .extracting(order -> order.orderId + ":" + order.getLeavesQuantity())
        .containsExactly("3:2");
  }

  private static void addReset(
      OrderReconstruction target, long stepNumber, long orderId, int quantity) {
    var step = new FinalStep(1, 1, stepNumber, 1);
    step.control = ControlKind.RESET_IDS;
    step.events.add(new FinalStep.Event(EventKind.CANCEL, 1, orderId, Side.BUY, 100, quantity));
    target.addStep(step);
  }

  private void addFill(long stepNumber, long orderId, int quantity) {
    var step = new FinalStep(1, 1, stepNumber, 1);
    step.events.add(new FinalStep.Event(EventKind.MAKER_FILL, 1, orderId, Side.BUY, 100, quantity));
    subject.addStep(step);
  }
}
