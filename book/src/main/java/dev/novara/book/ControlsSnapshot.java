package dev.novara.book;

import static dev.novara.book.VenueControls.ADDED;
import static dev.novara.book.VenueControls.DISCONNECT_TIMEOUT;
import static dev.novara.book.VenueControls.FIRM_ORIGINS;
import static dev.novara.book.VenueControls.FIRM_WORDS;
import static dev.novara.book.VenueControls.HALTED;
import static dev.novara.book.VenueControls.KEY_STEP;
import static dev.novara.book.VenueControls.LANE_KEY_STEPS;
import static dev.novara.book.VenueControls.STORED_WORDS;
import static dev.novara.book.VenueControls.SUSPENDED;
import static dev.novara.book.VenueControls.VENUE;
import static dev.novara.book.VenueControls.isValidLimit;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.TickSizeCodes;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The stored form of {@link VenueControls}: an int index and a long value for each word that is not
 * 0, by ascending index, then the int -1 and the int last trade price. If the band has an interval,
 * the int reference price follows. If the log has a tick size, the rows of the {@link
 * TickSizeTable} are last. The word of the protocol version may precede all others, so that an
 * older release names that version instead of an unknown word.
 */
final class ControlsSnapshot {
  private ControlsSnapshot() {}

  static void write(VenueControls controls, DataOutput output) throws IOException {
    int endIndex =
        controls.getProtocolVersion() == ProtocolVersions.FIRST
            ? VenueControls.REGISTRATION_STEPS
            : STORED_WORDS;
    if (controls.getWord(VenueControls.PROTOCOL_VERSION) != 0) {
      writeWord(controls, VenueControls.PROTOCOL_VERSION, output);
    }
    for (int index = controls.findNextWord(0);
        index < endIndex;
        index = controls.findNextWord(index + 1)) {
      if (index != VenueControls.PROTOCOL_VERSION) {
        writeWord(controls, index, output);
      }
    }
    output.writeInt(-1);
    output.writeInt(controls.getBand().getLastTradePrice());
    if (controls.hasBandInterval()) {
      output.writeInt(controls.getBand().getReferencePrice());
    }
    if (controls.getTickSizeCode() != 0) {
      controls.getTickSizes().writeRows(output);
    }
  }

  private static void writeWord(VenueControls controls, int index, DataOutput output)
      throws IOException {
    output.writeInt(index);
    output.writeLong(controls.getWord(index));
  }

  /**
   * Reads into {@code controls}, which must be in the initial state.
   *
   * @param version the book snapshot's; version 2 has no words for the firms' origins, and versions
   *     before 4 have no band interval and no lane owners
   */
  static void read(VenueControls controls, int laneCount, int version, DataInput input)
      throws IOException {
    int endIndex = version == 2 ? FIRM_ORIGINS : STORED_WORDS;
    int previousIndex = -1;
    for (int index = input.readInt(); index != -1; index = input.readInt()) {
      long value = input.readLong();
      if (index <= previousIndex
          || index >= endIndex
          || !isValidWord(controls, laneCount, index, value)) {
        throw new NovaraException(
            "invalid book snapshot: control word " + index + " has the value " + value);
      }
      controls.loadWord(index, value);
      if (index != VenueControls.PROTOCOL_VERSION) {
        previousIndex = index;
      }
    }
    readBandPrices(controls, input);
    if (controls.getTickSizeCode() != 0) {
      controls.getTickSizes().readRows(input);
      controls.getTickSizes().commit();
    }
    controls.commit();
  }

  private static void readBandPrices(VenueControls controls, DataInput input) throws IOException {
    PriceBand band = controls.getBand();
    int price = input.readInt();
    band.recordTrade(Math.max(price, 0));
    if (band.getLastTradePrice() != price) {
      throw new NovaraException("invalid book snapshot: the last trade price is " + price);
    }
    int referencePrice = controls.hasBandInterval() ? input.readInt() : price;
    if (Integer.signum(referencePrice) != Integer.signum(price)) {
      throw new NovaraException("invalid book snapshot: the reference price is " + referencePrice);
    }
    band.setPrices(price, referencePrice);
  }

  private static boolean isValidWord(VenueControls controls, int laneCount, int index, long value) {
    if (value == 0) {
      return false;
    }
    if (index >= VenueControls.REGISTRATION_STEPS) {
      return controls.getProtocolVersion() > ProtocolVersions.FIRST
          && controls.hasFirm((index - VenueControls.REGISTRATION_STEPS) % Limits.MAX_FIRMS)
          && value > 0;
    }
    if (index >= VenueControls.FIRST_RECORD_STEPS) {
      return index - VenueControls.FIRST_RECORD_STEPS < laneCount && value > 0;
    }
    if (index >= VenueControls.LANE_OWNERS) {
      return index - VenueControls.LANE_OWNERS < laneCount && LaneOwnerRules.isValidOwner(value);
    }
    if (index >= FIRM_ORIGINS) {
      return controls.hasFirm(index - FIRM_ORIGINS) && value > 0;
    }
    if (index >= LANE_KEY_STEPS) {
      return index - LANE_KEY_STEPS < laneCount && value > 0;
    }
    if (index == VenueControls.PROTOCOL_VERSION) {
      VenueControls.checkIsSupported(Math.clamp(value, 0, Integer.MAX_VALUE));
      return value > ProtocolVersions.FIRST;
    }
    if (index == VenueControls.SECOND_VERSION_STEP) {
      return value > 0;
    }
    if (index == VenueControls.TICK_SIZE) {
      return TickSizeCodes.isValidCode(value);
    }
    if (index == VenueControls.BAND_INTERVAL) {
      return value > 0 && value - 1 <= Integer.MAX_VALUE;
    }
    if (index >= VENUE) {
      return index == HALTED ? value == 1 : isValidLimit(VENUE, index - VENUE, value - 1);
    }
    int field = index % FIRM_WORDS;
    boolean exists = controls.hasFirm(index / FIRM_WORDS);
    return switch (field) {
      case ADDED -> !exists && value == 1;
      case SUSPENDED -> exists && value == 1;
      case DISCONNECT_TIMEOUT, KEY_STEP -> exists && value > 0;
      default -> exists && isValidLimit(index - field, field, value - 1);
    };
  }
}
