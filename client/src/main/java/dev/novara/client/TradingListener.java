package dev.novara.client;

/** The callbacks of a {@link TradingSession}. Its trackers are updated before each. */
public interface TradingListener extends LaneListener {
  @Override
  default void onResponse(Response response) {}

  /** A submitted request was not applied within its timeout, and will not be. */
  default void onTimeout(OrderRequest request) {}
}
