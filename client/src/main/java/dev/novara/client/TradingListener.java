package dev.novara.client;

/** The callbacks of a {@link TradingSession}. Its trackers are updated before each. */
public interface TradingListener extends LaneListener {
  @Override
  default void onResponse(Response response) {}

  /** The default does nothing, because the checkpoint holds only final positions. */
  @Override
  default void onStepsRevoked(RevokedSteps steps) {}

  /** A submitted request timed out, or a later cancel passed it. It will never be applied. */
  default void onTimeout(OrderRequest request) {}
}
