package dev.novara.consensus.messages;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.ReportDecoder;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last report of each sequencer process. A replaced host can return, so each sequencer index
 * has two slots, for processes with different lane directories.
 */
public final class SequencerReports {
  private final ConsensusSettings settings;
  private final SequencerReport[] reports;
  private final ReportDecoder decoder = new ReportDecoder();
  private @Nullable SequencerReport own;

  /**
   * The operator's newest choice of a leader: the epoch that received it in the high half, then a
   * count of choices, and in the low byte the sequencer's index plus 1, or 0 for none.
   */
  private long pin;

  public SequencerReports(ConsensusSettings settings) {
    this.settings = settings;
    int count = settings.sequencerCount();
    reports = new SequencerReport[2 * count];
    Arrays.setAll(
        reports, slot -> new SequencerReport(slot % count, settings.getPresenceTimeoutNanos()));
  }

  /** Returns the report of this process, which no received one replaces. */
  public SequencerReport reserveOwnReport(int sequencerIndex) {
    own = reports[sequencerIndex];
    return own;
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
    // While a sequencer is being added, some processes still run on the previous cluster file.
    if (index < 0 || index >= settings.sequencerCount()) {
      return null;
    }
    SequencerReport target = null;
    for (int slot = index; slot < reports.length; slot += settings.sequencerCount()) {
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
    if (getPinnedIndex() != sequencerIndex) {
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
        || (reports[index].isPresent(nowNanos) && getSecondReport(index).isPresent(nowNanos))) {
      report.write(writer);
      writer.sendTo(connection);
    }
  }

  /** Returns the count of slots. */
  public int getCount() {
    return reports.length;
  }

  /** Returns the report in a slot. A sequencer's own is never present. */
  public SequencerReport getReport(int slot) {
    return reports[slot];
  }

  /** Returns a sequencer's report. Of two processes, it prefers one that holds an epoch. */
  public SequencerReport findReport(int sequencerIndex, long nowNanos) {
    SequencerReport first = reports[sequencerIndex];
    SequencerReport second = getSecondReport(sequencerIndex);
    return second.isPresent(nowNanos) && (second.holdsEpoch() || !first.isPresent(nowNanos))
        ? second
        : first;
  }

  /** Returns whether a process that does not share this one's lanes reports {@code epoch}. */
  public boolean isEpochOfOtherLanes(int epoch, long nowNanos) {
    SequencerReport leader = findReport(settings.getEpochOwner(epoch), nowNanos);
    return own != null
        && leader.isPresent(nowNanos)
        && leader.holdsEpoch()
        && leader.getEpoch() == epoch
        && leader.getLaneDirectoryId() != own.getLaneDirectoryId();
  }

  private SequencerReport getSecondReport(int sequencerIndex) {
    return reports[settings.sequencerCount() + sequencerIndex];
  }
}
