package dev.novara.protocol;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an {@link OrderType#CONTROL} step.
 *
 * @param firm is 0 unless {@link ControlKind#hasFirm}
 * @param operand the step's quantity field
 * @param value the step's target field
 */
public record ControlStep(ControlKind kind, int firm, int operand, long value) {
  /** The interval that {@link #createVenueLimit} gives a price band. */
  public static final int BAND_INTERVAL_MILLIS = 5000;

  /** The operand of the fence of a session that may write gateway records. */
  public static final int WRITES_RECORDS = 1;

  /**
   * The operand of such a fence if it repeats the logged timeout, and does not restart it. It needs
   * protocol version 2.
   */
  public static final int KEEPS_REGISTRATION = 2;

  /** A version step can stop every process, so no step of other random fields may be one. */
  public static final long VERSION_MARKER = 0x4E56_5241_5645_5253L;

  public ControlStep {
    Ranges.checkRange("firm", firm, 0, Limits.MAX_FIRMS - 1);
  }

  /** Returns a control without operands. */
  public static ControlStep create(ControlKind kind, int firm) {
    return new ControlStep(kind, firm, 0, 0);
  }

  public static ControlStep createVersionStart(int version) {
    return new ControlStep(ControlKind.START_VERSION, 0, version, VERSION_MARKER);
  }

  public static ControlStep createFirmLimit(int firm, VenueLimit limit, long value) {
    return new ControlStep(ControlKind.SET_FIRM_LIMIT, firm, limit.getCode(), value);
  }

  public static ControlStep createVenueLimit(VenueLimit limit, long value) {
    return limit == VenueLimit.PRICE_BAND_BPS
        ? new ControlStep(ControlKind.SET_PRICE_BAND, 0, BAND_INTERVAL_MILLIS, value)
        : new ControlStep(ControlKind.SET_VENUE_LIMIT, 0, limit.getCode(), value);
  }

  /** Returns the control in these {@link StepBatch} words, or null if they hold none. */
  public static @Nullable ControlStep decode(long header, long targetId, long priceQuantity) {
    ControlKind kind = ControlKind.findByCode((int) priceQuantity);
    int firm = StepBatch.unpackFirm(header);
    return StepBatch.unpackType(header) != OrderType.CONTROL
            || kind == null
            || firm >= Limits.MAX_FIRMS
        ? null
        : new ControlStep(kind, firm, (int) (priceQuantity >>> Integer.SIZE), targetId);
  }

  /** Returns the step's {@link StepBatch} header word. */
  public long getHeader() {
    return StepBatch.packHeader(firm, OrderType.CONTROL, 0);
  }

  /** Returns the step's {@link StepBatch} price and quantity word. */
  public long getPriceQuantity() {
    return StepBatch.packPriceQuantity(kind.getCode(), operand);
  }

  /** Returns the kind and its operands, such as {@code set_firm_limit max_quantity=500}. */
  public String formatAction() {
    String name = kind.name().toLowerCase(Locale.ROOT);
    return switch (kind) {
      case SET_FIRM_LIMIT, SET_VENUE_LIMIT -> {
        VenueLimit limit = VenueLimit.findByCode(operand);
        String key = limit == null ? "limit" + operand : limit.getKey();
        yield name + " " + key + "=" + VenueLimit.formatValue(value);
      }
      case SET_CANCEL_ON_DISCONNECT -> name + " timeout_ns=" + value;
      case SET_PRICE_BAND ->
          name + " price_band_bps=" + VenueLimit.formatValue(value) + " interval_ms=" + operand;
      case MOVE_PRICE_BAND -> name + " price=" + value;
      case REVOKE_LANE_KEY, GRANT_LANE, END_LANE_GRANT -> name + " lane=" + operand;
      case START_VERSION -> name + " version=" + operand;
      case SET_TICK_SIZE -> name + " tick_size=" + TickSizeCodes.decodeSize(value).toPlainString();
      default -> name;
    };
  }
}
