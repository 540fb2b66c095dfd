package dev.novara.cli.control;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.VenueLimit;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The options for the limits that apply to each firm, as a picocli mixin. */
public final class LimitOptions {
  private final Map<VenueLimit, Long> values = new EnumMap<>(VenueLimit.class);

  @Option(names = "--max-quantity", paramLabel = "VALUE", description = "Of one order.")
  void setMaxQuantity(String text) {
    parseValue(VenueLimit.MAX_QUANTITY, text);
  }

  @Option(
      names = "--max-notional",
      paramLabel = "VALUE",
      description = "Price times quantity of one order.")
  void setMaxNotional(String text) {
    parseValue(VenueLimit.MAX_NOTIONAL, text);
  }

  @Option(names = "--max-resting-orders", paramLabel = "VALUE", description = "Of one firm.")
  void setMaxRestingOrders(String text) {
    parseValue(VenueLimit.MAX_RESTING_ORDERS, text);
  }

  @Option(
      names = "--max-request-rate",
      paramLabel = "VALUE",
      description = "Requests per second of one firm.")
  void setMaxRequestRate(String text) {
    parseValue(VenueLimit.MAX_REQUEST_RATE, text);
  }

  /** Returns the values that were given, of which there must be one at least. */
  public Map<VenueLimit, Long> getValues() {
    if (values.isEmpty()) {
      throw new NovaraException("no limit is given; --help lists the options");
    }
    return values;
  }

  /** Returns text such as {@code max_quantity=500, max_notional=none}. */
  public static String formatValues(Map<VenueLimit, Long> values) {
    return values.entrySet().stream()
        .map(entry -> entry.getKey().getKey() + "=" + VenueLimit.formatValue(entry.getValue()))
        .collect(Collectors.joining(", "));
  }

  void parseValue(VenueLimit limit, String text) {
    values.put(
        limit,
        switch (text) {
          case "none" -> VenueLimit.NONE;
          case "default" -> VenueLimit.UNSET;
          default -> parseNumber(limit, text);
        });
  }

  private static long parseNumber(VenueLimit limit, String text) {
    String optionName = "--" + limit.getKey().replace('_', '-');
    try {
      long value = Long.parseLong(text);
      Ranges.checkRange(optionName, value, limit.getMinValue(), limit.getMaxValue());
      return value;
    } catch (NumberFormatException exception) {
      throw new NovaraException(
          optionName + " must be an integer or `none`, but is `" + text + "`", exception);
    }
  }
}
