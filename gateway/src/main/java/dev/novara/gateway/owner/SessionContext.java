package dev.novara.gateway.owner;

import dev.novara.gateway.link.FirmLink;
import dev.novara.gateway.log.FinalLog;
import dev.novara.gateway.orders.Instrument;
import dev.novara.platform.process.Counters;
import java.util.function.LongSupplier;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;

/**
 * What the owners of one session thread share.
 *
 * @param clock drives all timeouts
 * @param idGenerator supplies a random id for each owner
 */
public record SessionContext(
    FirmLink link,
    FinalLog log,
    Instrument instrument,
    long finalityBoundNanos,
    NanoClock clock,
    EpochMicroClock utcClock,
    LongSupplier idGenerator,
    Counters counters) {}
