package dev.novara.consensus.messages;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.ReportDecoder;
import dev.novara.protocol.Limits;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last report of each sequencer process. A replaced host can return, so each sequencer index
 * has two slots, for processes with different lane directories.
 */
public final class SequencerReports {
  public static final int MAX_SLOT_COUNT = 2 * Limits.MAX_SEQUENCERS;
  private final SequencerReport[] reports;
  private final ReportDecoder decoder = new ReportDecoder();
  private @Nullable SequencerReport own;

  /** It grows with the first report of a sequencer that the operator has added. */
  private int sequencerCount;

  /**
   * The operator's newest choice of a leader: the epoch that received it in the high half, then a
   * count of choices, and in the low byte the sequencer's index plus 1, or 0 for none.
   */
  private long pin;

  public SequencerReports(ConsensusSettings settings) {
    sequencerCount = settings.sequencerCount();
    reports = new SequencerReport[MAX_SLOT_COUNT];
    Arrays.setAll(
        reports, slot -> new SequencerReport(slot / 2, settings.getPresenceTimeoutNanos()));
  }

  /** Returns the report of this process, which no received one replaces. */
  public SequencerReport reserveOwnReport(int sequencerIndex) {
    own = getFirstReport(sequencerIndex);
    return own;
  }

  public int getSequencerCount() {
    return sequencerCount;
  }

  /**
   * Returns the index of the sequencer of {@code epoch}. The reports name it even if it knew
   * another count of sequencers.
   */
  public int findEpochOwner(int epoch) {
    int owner = ConsensusSettings.getEpochOwner(epoch, sequencerCount);
    for (int slot = 0; slot < getCount() && epoch > 0; slot++) {
      if (reports[slot].getWonEpoch() == epoch) {
        return reports[slot].getSequencerIndex();
      }
      owner =
          reports[slot].getRequestedEpoch() == epoch ? reports[slot].getSequencerIndex() : owner;
    }
    return owner;
  }

  /** See {@link SequencerReport#reachesGateway}. */
  public void setNetworkLaneMask(long laneMask) {
    for (SequencerReport report : reports) {
      report.setNetworkLaneMask(laneMask);
    }
  }

  /** Stores a received report, and returns it if it was new. */
  public @Nullable SequencerReport onReport(MessageReader reader, long nowNanos) {
    int index = reader.readFields(decoder).sequencerIndex();
    if (index < 0 || index >= Limits.MAX_SEQUENCERS) {
      return null;
    }
    sequencerCount = Math.max(sequencerCount, index + 1);
    SequencerReport target = null;
    for (int slot = 2 * index; slot <= 2 * index + 1; slot++) {
      SequencerReport report = reports[slot];
      if (report == own || report.isPresent(nowNanos)) {
        if (report.getLaneDirectoryId() == decoder.laneDirectoryId()) {
          target = report;
          break;
        }
      } else if (target == null) {
        target = report;
      }
    }
    raisePin(decoder.pin());
    return target != null && target != own && target.update(decoder, nowNanos) ? target : null;
  }

  /** For the sequencer of {@code epoch}. A negative {@code sequencerIndex} pins none. */
  public void pinSequencer(int sequencerIndex, int epoch) {
    // An absent sequencer can know a newer pin, but none of this epoch.
    if (getPinnedIndex() != sequencerIndex || pin >>> Integer.SIZE < epoch) {
      raisePin(Math.max((pin | 0xFF) + 1, (long) epoch << Integer.SIZE) | (sequencerIndex + 1));
    }
  }

  private int getPinnedIndex() {
    return (int) (pin & 0xFF) - 1;
  }

  private void raisePin(long newPin) {
    if (newPin > pin) {
      pin = newPin;
      for (SequencerReport report : reports) {
        report.setPinned(report.getSequencerIndex() == getPinnedIndex());
      }
      if (own != null) {
        own.setPin(pin);
      }
    }
  }

  /** Sends the report of each present sequencer, except that of the receiver. */
  public void sendAll(Connection connection, MessageWriter writer, long nowNanos) {
    for (SequencerReport report : reports) {
      if (report.isPresent(nowNanos)) {
        send(report, connection, writer, nowNanos);
      }
    }
  }

  /** Sends {@code report}, unless it can only be the receiver's own. */
  public void send(
      SequencerReport report, Connection connection, MessageWriter writer, long nowNanos) {
    Principal peer = connection.getPeer();
    int index = report.getSequencerIndex();
    if (peer.role() != Principal.Role.SEQUENCER
        || peer.index() != index
        || (getFirstReport(index).isPresent(nowNanos)
            && getSecondReport(index).isPresent(nowNanos))) {
      report.write(writer);
      writer.sendTo(connection);
    }
  }

  /** Returns the count of slots. */
  public int getCount() {
    return 2 * sequencerCount;
  }

  /** Returns the report in a slot. A sequencer's own is never present. */
  public SequencerReport getReport(int slot) {
    return reports[slot];
  }

  /** Returns a sequencer's report. Of two processes, it prefers one that holds an epoch. */
  public SequencerReport findReport(int sequencerIndex, long nowNanos) {
    SequencerReport first = getFirstReport(sequencerIndex);
    SequencerReport second = getSecondReport(sequencerIndex);
    return second.isPresent(nowNanos) && (second.holdsEpoch() || !first.isPresent(nowNanos))
        ? second
        : first;
  }

  /** Returns whether a process that does not share this one's lanes reports {@code epoch}. */
  public boolean isEpochOfOtherLanes(int epoch, long nowNanos) {
    SequencerReport leader = findReport(findEpochOwner(epoch), nowNanos);
    return own != null
        && leader.isPresent(nowNanos)
        && leader.holdsEpoch()
        && leader.getEpoch() == epoch
        && leader.getLaneDirectoryId() != own.getLaneDirectoryId();
  }

  /** For this process's index, it returns its own report. */
  public SequencerReport getFirstReport(int sequencerIndex) {
    return reports[2 * sequencerIndex];
  }

  private SequencerReport getSecondReport(int sequencerIndex) {
    return reports[2 * sequencerIndex + 1];
  }
}
