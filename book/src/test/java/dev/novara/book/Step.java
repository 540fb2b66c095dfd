package dev.novara.book;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;

/** One step's input. */
record Step(int firm, int type, int flags, long id, int price, int quantity, long targetId) {
  static Step createLimit(int firm, long id, int flags, int price, int quantity) {
    return new Step(firm, OrderType.LIMIT, flags, id, price, quantity, 0);
  }

  static Step createCancel(int firm, long id, long targetId) {
    return new Step(firm, OrderType.CANCEL, 0, id, 0, 0, targetId);
  }

  static Step createControl(ControlKind kind, int firm, int operand, long value) {
    return new Step(firm, OrderType.CONTROL, 0, 0, kind.getCode(), operand, value);
  }

  Step withQuantity(int newQuantity) {
    return new Step(firm, type, flags, id, price, newQuantity, targetId);
  }

  int applyTo(OrderBook book) {
    return book.apply(
        StepBatch.packHeader(firm, type, flags),
        id,
        targetId,
        StepBatch.packPriceQuantity(price, quantity));
  }

  void addTo(StepBatch batch) {
    batch.add(firm, type, flags, id, price, quantity, targetId);
  }
}
