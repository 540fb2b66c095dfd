package dev.novara.cli.control;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.net.Principal;
import java.util.EnumMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "set-limits",
    description = {
      "Sets the price band, the book reserve, and the limits of firms that have none of their own.",
      "A value is an integer or `none`. Resting orders stay."
    })
public final class SetLimitsCommand implements Runnable {
  @Mixin private ControlOptions options = new ControlOptions();
  @Mixin private LimitOptions limits = new LimitOptions();

  @Option(names = "--min-price", paramLabel = "VALUE", description = "Of any order.")
  void setMinPrice(String text) {
    limits.parseValue(VenueLimit.MIN_PRICE, text);
  }

  @Option(names = "--max-price", paramLabel = "VALUE", description = "Of any order.")
  void setMaxPrice(String text) {
    limits.parseValue(VenueLimit.MAX_PRICE, text);
  }

  @Option(
      names = "--price-band-bps",
      paramLabel = "VALUE",
      description = "How far an order may trade from the current price, in basis points.")
  void setPriceBand(String text) {
    limits.parseValue(VenueLimit.PRICE_BAND_BPS, text);
  }

  @Option(
      names = "--book-reserve-percent",
      paramLabel = "VALUE",
      description = "The part of the book that is reserved for the firms in equal shares.")
  void setBookReserve(String text) {
    limits.parseValue(VenueLimit.BOOK_RESERVE_PERCENT, text);
  }

  @Override
  public void run() {
    Map<VenueLimit, Long> values = limits.getValues();
    if (values.containsValue(VenueLimit.UNSET)) {
      throw new NovaraException("`default` is a value of `firm set-limits`; use `none` here");
    }
    if (values.containsKey(VenueLimit.MIN_PRICE) || values.containsKey(VenueLimit.MAX_PRICE)) {
      checkPriceRange(values);
    }
    long step =
        options.submitControls(
            values.entrySet().stream()
                .map(entry -> ControlStep.createVenueLimit(entry.getKey(), entry.getValue()))
                .toList());
    System.out.printf("The venue has %s from step %d.%n", LimitOptions.formatValues(values), step);
  }

  private void checkPriceRange(Map<VenueLimit, Long> values) {
    Map<VenueLimit, Long> newLimits = new EnumMap<>(VenueLimit.class);
    try (FeedQueries queries =
        FeedAccess.load(options.readConfig(), Principal.OPERATOR, options.getTimeout())
            .openQueries()) {
      newLimits.putAll(queries.getControlState(0).limits());
    }
    newLimits.putAll(values);
    VenueLimit.checkPriceRange(newLimits);
  }
}
