package dev.novara.audit.fix;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws one firm's requests without waiting for any answer, so replaces form chains. */
final class FixRequestGenerator {
  static final int MID_PRICE = 10_000;
  private static final int TARGET_COUNT = 12;

  private final RandomGenerator random;

  /** Recent orders and replaces, so several can be of one chain. */
  private final List<FixMessage> targets = new ArrayList<>();

  private long requestCount;

  private final String idPrefix;

  FixRequestGenerator(RandomGenerator random, String idPrefix) {
    this.idPrefix = idPrefix;
    this.random = random;
  }

  /** Returns an order that passes through the log, and cannot trade. */
  FixMessage createProbe() {
    return createOrder("D", "1", 1, 1).set(Tag.TIME_IN_FORCE, 3);
  }

  /** Returns a good-till-cancel order. */
  FixMessage drawPlainOrder() {
    String side = random.nextBoolean() ? "1" : "2";
    return createOrder("D", side, drawPrice(side), drawQuantity()).set(Tag.TIME_IN_FORCE, 1);
  }

  FixMessage drawRequest() {
    int draw = random.nextInt(1_000);
    if (draw < 400 || targets.isEmpty()) {
      return addTarget(drawOrder());
    }
    FixMessage target =
        random.nextInt(3) == 0 ? targets.getLast() : targets.get(random.nextInt(targets.size()));
    String side = target.get(Tag.SIDE);
    String targetId = target.get(Tag.CL_ORD_ID);
    if (draw < 780) {
      int price = random.nextBoolean() ? Math.max(1, target.getInt(Tag.PRICE)) : drawPrice(side);
      FixMessage replace =
          createOrder("G", side, price, drawQuantity()).set(Tag.ORIG_CL_ORD_ID, targetId);
      for (int tag : new int[] {Tag.TIME_IN_FORCE, Tag.EXEC_INST}) {
        if (!target.get(tag).isEmpty()) {
          replace.set(tag, target.get(tag));
        }
      }
      return addTarget(replace);
    } else if (draw < 920) {
      return createRequest("F")
          .set(Tag.ORIG_CL_ORD_ID, targetId)
          .set(Tag.SIDE, side)
          .set(Tag.ORDER_QTY, target.get(Tag.ORDER_QTY));
    } else if (draw < 960) {
      return FixMessage.create("H")
          .set(Tag.CL_ORD_ID, targetId)
          .set(Tag.SYMBOL, "NOVARA")
          .set(Tag.SIDE, side);
    } else if (draw < 997) {
      return target.copy().set(Tag.POSS_RESEND, random.nextBoolean() ? "Y" : "N");
    }
    return createRequest("q").set(Tag.MASS_CANCEL_REQUEST_TYPE, 7);
  }

  /** After a reset, the gateway need not recognize the ids of completed orders. */
  void clearTargets() {
    targets.clear();
  }

  private FixMessage drawOrder() {
    FixMessage order = drawPlainOrder();
    return switch (random.nextInt(16)) {
      case 0 -> order.set(Tag.TIME_IN_FORCE, 3);
      case 1 -> order.set(Tag.TIME_IN_FORCE, 4);
      case 2 -> order.set(Tag.EXEC_INST, 6);
      case 3 -> {
        order.fields().remove(Tag.PRICE);
        yield order.set(Tag.ORD_TYPE, 1);
      }
      default -> order.set(Tag.TIME_IN_FORCE, random.nextInt(2));
    };
  }

  private FixMessage addTarget(FixMessage request) {
    if (targets.size() == TARGET_COUNT) {
      targets.removeFirst();
    }
    targets.add(request);
    return request;
  }

  private int drawPrice(String side) {
    return MID_PRICE + (side.equals("1") ? -1 : 1) * (random.nextInt(40) - 4);
  }

  /** One order in 50 is long. */
  private int drawQuantity() {
    return 1 + random.nextInt(random.nextInt(50) == 0 ? 500 : 20);
  }

  private FixMessage createOrder(String type, String side, int price, int quantity) {
    FixMessage order = createRequest(type);
    if (requestCount % 3 != 0) {
      order.set(Tag.ACCOUNT, "A" + requestCount % 7);
    }
    return order
        .set(Tag.SIDE, side)
        .set(Tag.ORD_TYPE, 2)
        .set(Tag.PRICE, price)
        .set(Tag.ORDER_QTY, quantity);
  }

  private FixMessage createRequest(String type) {
    return FixMessage.create(type)
        .set(Tag.CL_ORD_ID, idPrefix + type + ++requestCount)
        .set(Tag.SYMBOL, "NOVARA")
        .set(Tag.TRANSACT_TIME, FixMessage.formatNow());
  }
}
