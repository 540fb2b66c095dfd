package dev.novara.sequencer;

import dev.novara.protocol.lane.CommitTrace;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.sequencer.publish.RingDamage;
import org.jspecify.annotations.Nullable;

/**
 * One sequencer's access to the shared memory of its lanes. The sequencer holds the seat's lock.
 *
 * @param laneAddresses the mapped address of each lane
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record LaneSeat(
    ControlBlock control,
    long[] laneAddresses,
    EventFiles eventFiles,
    int seat,
    RingDamage ringDamage,
    @Nullable CommitTrace trace) {}
