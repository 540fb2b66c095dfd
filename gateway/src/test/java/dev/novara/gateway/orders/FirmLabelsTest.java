package dev.novara.gateway.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.RequestType;
import dev.novara.cluster.command.OrderLabels.Label;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Table;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.ExpectedToFail;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Each run of a history gives an order's label, or says that it needs earlier steps. */
class FirmLabelsTest {
  private final List<Consumer<FirmLabels>> history = new ArrayList<>();
  private final Map<Key, byte[]> changes = new HashMap<>();

  @Test
  void reductionChangesTheLabelAtItsStep() {
    enterOrder(10, "a", "OLD");
    putRequest(11, RequestType.REDUCE, createCommand(Command.Kind.REPLACE, "b", "NEW"), 10);
    addCommit();
    assertLabel(10, new Label("OLD", "a"), 0);

    // The report of an earlier fill stores the order again, with its old label.
    putOrder(10, "a", "OLD");
    addCommit();
    addStep(11, 10);
    assertLabel(10, new Label("NEW", "b"), 3);

    putOrder(10, "b", "NEW");
    deleteRequest(11);
    addCommit();
    assertLabel(10, new Label("NEW", "b"), 3);
  }

  @Test
  void replacementWithoutAnAccountNeedsTheOrder() {
    enterOrder(10, "a", "DESK");
    putRequest(11, RequestType.REPLACE, createCommand(Command.Kind.REPLACE, "b", ""), 10);
    addCommit();
    addStep(11, 10);

    assertLabel(11, new Label("DESK", "b"), 2);
  }

  @Test
  void orderOfAnotherProgramNeedsItsFenceOrAnEarlierRequest() {
    addFence(0);
    addStep(5, 0);
    addFence(ControlStep.WRITES_RECORDS);
    enterOrder(10, "a", "DESK");
    addFence(0);
    addStep(20, 0);

    assertLabel(5, Label.NONE, 0);
    assertLabel(10, new Label("DESK", "a"), 3);
    assertLabel(20, Label.NONE, 6);
  }

  @Test
  void anotherProgramCanUseTheIdOfARequestThatWasNeverApplied() {
    putOrder(10, "a", "DESK");
    putRequest(10, RequestType.LIMIT, createCommand(Command.Kind.NEW, "a", "DESK"), 10);
    addCommit();
    addFence(0);
    addStep(10, 0);

    assertLabel(10, Label.NONE, 1);
  }

  @Test
  void resetOfIdsEndsTheRangesOfOtherPrograms() {
    addFence(0);
    addStep(5, 0);
    addStep(50, 0);
    history.add(labels -> labels.applyControl(ControlStep.create(ControlKind.RESET_IDS, 0)));
    addFence(ControlStep.WRITES_RECORDS);
    enterOrder(10, "a", "DESK");

    assertLabel(10, new Label("DESK", "a"), 5);
  }

  @Test
  void importedOrderKeepsItsLabelAfterARegistrationOfTheEarlierGateway() {
    addFence(0);
    addStep(10, 0);
    addFence(ControlStep.WRITES_RECORDS);
    putOrder(10, "a", "DESK");
    var commit = new Commit(0, 1, 0, 10, Map.copyOf(changes));
    history.add(labels -> labels.applyCommit(commit));

    assertLabel(10, new Label("DESK", "a"), 3);
  }

  @Test
  @ExpectedToFail(
      value = "no step shows that a lane client, and not a FIX session, has sent an order",
      failure = "the run from entry 0")
  void orderOfALaneClientNeedsNoStepBeforeIt() {
    addStep(5, 0);

    assertLabel(5, Label.NONE, 0);
  }

  /** The runs that start after the entry with {@code lastStartIndex} must not claim a label. */
  private void assertLabel(long bookOrderId, Label expected, int lastStartIndex) {
    for (int index = 0; index <= history.size(); index++) {
      var labels = new FirmLabels();
      history.subList(index, history.size()).forEach(entry -> entry.accept(labels));
      assertThat(labels.findLabel(bookOrderId, false))
          .as("the run from entry %d", index)
          .isEqualTo(index <= lastStartIndex ? expected : null);
    }
  }

  /** Adds three entries. */
  private void enterOrder(long id, String clOrdId, String account) {
    putOrder(id, clOrdId, account);
    putRequest(id, RequestType.LIMIT, createCommand(Command.Kind.NEW, clOrdId, account), id);
    addCommit();
    addStep(id, 0);
    putOrder(id, clOrdId, account);
    deleteRequest(id);
    addCommit();
  }

  private void putOrder(long id, String clOrdId, String account) {
    Order order = Order.create(id, createCommand(Command.Kind.NEW, clOrdId, account));
    changes.put(new Key(Table.OPEN_ORDER, id), Json.encodeValue(order));
  }

  private void putRequest(long id, RequestType type, Command command, long orderId) {
    var request = new LaneRequest(command, 0, id, orderId, type, orderId, orderId, 100, 1, null);
    changes.put(new Key(Table.PENDING_REQUEST, id), Json.encodeValue(request));
  }

  private void deleteRequest(long id) {
    changes.put(new Key(Table.PENDING_REQUEST, id), new byte[0]);
  }

  private void addCommit() {
    var commit = new Commit(1 + history.size(), 1, 0, 0, Map.copyOf(changes));
    changes.clear();
    history.add(labels -> labels.applyCommit(commit));
  }

  private void addStep(long id, long targetId) {
    history.add(labels -> labels.applyRequest(id, targetId));
  }

  private void addFence(int operand) {
    var fence = new ControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, 0, operand, 0);
    history.add(labels -> labels.applyControl(fence));
  }

  private static Command createCommand(Command.Kind kind, String clOrdId, String account) {
    return new Command(
        kind,
        clOrdId,
        "",
        account,
        "NOVARA",
        '1',
        RequestType.LIMIT,
        '0',
        100,
        5,
        false,
        '7',
        null,
        false,
        null);
  }
}
