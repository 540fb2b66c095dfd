package dev.novara.client;

import dev.novara.client.recovery.ClientState;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneSettings;

/**
 * The memory that a client works on, for callers that map or allocate it themselves.
 *
 * @param laneAddress the lane's request rings
 * @param stateAddress the state of an earlier client, or {@link #getStateBytes} zeroed bytes
 */
public record LaneMemory(
    ControlBlock control,
    EventFiles eventFiles,
    int lane,
    long laneAddress,
    long stateAddress,
    long stateBytes) {

  /** Returns the size of a new state. */
  public static long getStateBytes(LaneSettings settings, LaneClientOptions options) {
    return ClientState.getSizeBytes(settings.ringCapacity(), options.openCapacity);
  }
}
