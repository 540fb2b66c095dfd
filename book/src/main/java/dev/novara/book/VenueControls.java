package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.TickSizeCodes;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.feed.TickSizeHistory;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The state that control steps set, and the checks that it imposes on orders. The rules are in
 * {@code docs/matching.md}. Applying a control and checking an order take constant time and
 * allocate nothing, except for what the {@link TickSizeTable} records.
 *
 * <p>The book's thread changes it. Any thread may call the public getters, except those of prices;
 * it can then see a control that is not committed yet.
 *
 * <p>The state is a table of words that start as 0. Snapshots store their indexes:
 *
 * <pre>
 * 8 * firm + 0     1 if a control added the firm    32768 + 0      1 during a halt
 *          + 1-4   VenueLimit by code, plus 1             + 1-8    VenueLimit by code, plus 1
 *          + 5     1 if suspended                   32784 + lane   step that revoked its key
 *          + 6     disconnect timeout in ns         32783          band interval in ms, plus 1
 *          + 7     step that revoked its key
 * 32848 + firm     twice the step that added it, plus 1 if its ids may have been reset
 * 36944 + lane     the encoded LaneOwner
 * 37008 + lane     the first fence of a session that may write gateway records
 * 37072 + firm     the step that last registered it, from protocol version 2 on
 * 41168 + firm     its first fence that may write gateway records, from protocol version 2 on
 * 32780            the step that started protocol version 2
 * 32781            code of the tick size
 * 32782            protocol version, unless it is the first
 * </pre>
 */
public final class VenueControls {
  /** What {@link #getLane} returns for a firm that does not exist. */
  public static final int NO_LANE = -1;

  static final int FIRM_WORDS = 8;
  static final int ADDED = 0;
  static final int SUSPENDED = 5;
  static final int DISCONNECT_TIMEOUT = 6;
  static final int KEY_STEP = 7;
  static final int VENUE = Limits.MAX_FIRMS * FIRM_WORDS;
  static final int HALTED = VENUE;
  static final int SECOND_VERSION_STEP = VENUE + 12;
  static final int TICK_SIZE = VENUE + 13;
  static final int PROTOCOL_VERSION = VENUE + 14;
  static final int BAND_INTERVAL = VENUE + 15;
  static final int LANE_KEY_STEPS = VENUE + 16;

  /** These change no result, and older snapshots lack them, so the hash leaves them out. */
  static final int FIRM_ORIGINS = LANE_KEY_STEPS + Limits.MAX_LANES;

  private static final long RESET_FLAG = 1;
  static final int LANE_OWNERS = FIRM_ORIGINS + Limits.MAX_FIRMS;
  static final int FIRST_RECORD_STEPS = LANE_OWNERS + Limits.MAX_LANES;

  /** These change no result either. Snapshots store them from protocol version 2 on. */
  static final int REGISTRATION_STEPS = FIRST_RECORD_STEPS + Limits.MAX_LANES;

  static final int FIRM_RECORD_STEPS = REGISTRATION_STEPS + Limits.MAX_FIRMS;
  static final int STORED_WORDS = FIRM_RECORD_STEPS + Limits.MAX_FIRMS;

  // These two follow from the stored words.
  private static final int ADDED_FIRM_COUNT = STORED_WORDS;
  private static final int LAST_KEY_STEP = STORED_WORDS + 1;

  private static final int MAX_CHANGES_PER_CONTROL = 4;

  private final VenueSettings settings;
  private final AtomicLongArray words = new AtomicLongArray(LAST_KEY_STEP + 1);

  private final int[] undoIndexes = new int[MAX_CHANGES_PER_CONTROL];
  private final long[] undoValues = new long[MAX_CHANGES_PER_CONTROL];
  private int undoCount;
  private int uncommittedControlCount;
  private int nonZeroWordCount;
  private long appliedOutcome;
  private volatile long committedOutcome;
  private volatile long committedControlCount;

  // These follow from the reserve's percentage and the count of firms, by divisions.
  private volatile int unreservedCapacity;

  /** The count of resting orders that a firm may have however many the others have. */
  private int firmReserve;

  private final PriceBand band = new PriceBand(this);
  private final TickSizeTable tickSizes = new TickSizeTable();

  public VenueControls(VenueSettings settings) {
    this.settings = settings;
    updateReserve();
  }

  /** Returns false for any number that is not a firm of the cluster file or an added firm. */
  public boolean hasFirm(int firm) {
    return firm >= 0
        && (firm < settings.firmCount()
            || (firm < Limits.MAX_FIRMS && words.get(firm * FIRM_WORDS + ADDED) != 0));
  }

  /** Returns the firm's lane, or {@link #NO_LANE}. */
  public int getLane(int firm) {
    return hasFirm(firm) ? settings.getLane(firm) : NO_LANE;
  }

  /** Returns the count of firms, whose numbers can have gaps. */
  public int getFirmCount() {
    return settings.firmCount() + (int) words.get(ADDED_FIRM_COUNT);
  }

  public boolean isHalted() {
    return words.get(HALTED) != 0;
  }

  /** Returns the version whose formats and rules hold after the last applied step. */
  public int getProtocolVersion() {
    return (int) Math.max(ProtocolVersions.FIRST, words.get(PROTOCOL_VERSION));
  }

  /** Returns the {@link TickSizeCodes} code of the last logged tick size, or 0. */
  public long getTickSizeCode() {
    return words.get(TICK_SIZE);
  }

  /** Only the book's thread may call it. */
  public List<TickSizeHistory.Entry> listTickSizes(int firm) {
    return tickSizes.listEntries(firm);
  }

  public boolean isSuspended(int firm) {
    return words.get(firm * FIRM_WORDS + SUSPENDED) != 0;
  }

  /** Returns whether a halt or a suspension rejects the firm's orders and replaces. */
  public boolean isBlocked(int firm) {
    return isHalted() || isSuspended(firm);
  }

  /** Returns the venue's value as it was set, or {@link VenueLimit#UNSET}. */
  public long getVenueLimit(VenueLimit limit) {
    return words.get(VENUE + limit.getCode()) - 1;
  }

  /** Returns whether the log has a {@link ControlKind#SET_PRICE_BAND} step. */
  public boolean hasBandInterval() {
    return words.get(BAND_INTERVAL) != 0;
  }

  /** Returns the interval of the last {@link ControlKind#SET_PRICE_BAND} step, or -1. */
  public long getBandIntervalMillis() {
    return words.get(BAND_INTERVAL) - 1;
  }

  /** Returns the firm's own value as it was set, or {@link VenueLimit#UNSET}. */
  public long getFirmLimit(int firm, VenueLimit limit) {
    return limit.isPerFirm()
        ? words.get(firm * FIRM_WORDS + limit.getCode()) - 1
        : VenueLimit.UNSET;
  }

  /** Returns {@link Integer#MAX_VALUE} if there is no limit. */
  public int getMaxQuantity(int firm) {
    return (int) getEffectiveMaximum(firm, VenueLimit.MAX_QUANTITY);
  }

  /** Returns {@link Long#MAX_VALUE} if there is no limit. */
  public long getMaxNotional(int firm) {
    return getEffectiveMaximum(firm, VenueLimit.MAX_NOTIONAL);
  }

  /** Returns {@link Integer#MAX_VALUE} if there is no limit. */
  public int getMaxRestingOrders(int firm) {
    return (int) getEffectiveMaximum(firm, VenueLimit.MAX_RESTING_ORDERS);
  }

  /** Returns requests per second, or {@link Integer#MAX_VALUE}. The sequencer enforces it. */
  public int getMaxRequestRate(int firm) {
    return (int) getEffectiveMaximum(firm, VenueLimit.MAX_REQUEST_RATE);
  }

  /** Returns the count of resting orders below which no order is rejected with BOOK_FULL. */
  public int getUnreservedCapacity() {
    return unreservedCapacity;
  }

  /** Returns 0 unless the firm is registered for cancel on disconnect. */
  public long getDisconnectTimeoutNanos(int firm) {
    return words.get(firm * FIRM_WORDS + DISCONNECT_TIMEOUT);
  }

  /** Returns the last step that registered the firm, or 0 if a loaded snapshot lacks it. */
  public long getRegistrationStep(int firm) {
    return words.get(REGISTRATION_STEPS + firm);
  }

  /**
   * Returns a step before which the firm has had no order, given its last applied id after {@code
   * lastStep}.
   */
  public long findFirstOrderStep(int firm, long lastOrderId, long lastStep) {
    long origin = words.get(FIRM_ORIGINS + firm);
    return lastOrderId == 0 && (origin & RESET_FLAG) == 0 ? lastStep + 1 : Math.max(1, origin >> 1);
  }

  /** Returns the step that last revoked the firm's key, or 0. */
  public long getFirmKeyStep(int firm) {
    return words.get(firm * FIRM_WORDS + KEY_STEP);
  }

  /** Returns the step that last revoked the lane's key, or 0. */
  public long getLaneKeyStep(int lane) {
    return words.get(LANE_KEY_STEPS + lane);
  }

  /** Returns the lane's encoded {@code LaneOwner}, or 0 if the lane is not granted. */
  public long getLaneOwner(int lane) {
    return words.get(LANE_OWNERS + lane);
  }

  /**
   * Returns a step that precedes all gateway records of the lane's firms, or 0 if there is none.
   */
  public long getFirstRecordStep(int lane) {
    return words.get(FIRST_RECORD_STEPS + lane);
  }

  /** As {@link #getFirstRecordStep} for one firm. Version 1 recorded it only for each lane. */
  public long getFirstRecordStepOfFirm(int firm) {
    long laneStep = hasFirm(firm) ? getFirstRecordStep(getLane(firm)) : 0;
    long versionStep = words.get(SECOND_VERSION_STEP);
    return versionStep == 0 || laneStep < versionStep
        ? laneStep
        : words.get(FIRM_RECORD_STEPS + firm);
  }

  /** Returns the last step that revoked any key, or 0. */
  public long getLastKeyStep() {
    return words.get(LAST_KEY_STEP);
  }

  /** Returns the last control step that this instance committed. Snapshots do not store it. */
  public long getCommittedControlStep() {
    return committedOutcome >>> Byte.SIZE;
  }

  /** Returns a count that rises with each committed control, after its step and result are set. */
  public long getCommittedControlCount() {
    return committedControlCount;
  }

  /** Returns ACCEPTED or the rejection of {@link #getCommittedControlStep}. */
  public int getCommittedControlResult() {
    return (int) committedOutcome & 0xFF;
  }

  /**
   * Applies the control step number {@code step}, and returns ACCEPTED or a rejection. After
   * ACCEPTED the book does its part: {@link ControlKind#cancelsOrders}, and the reset of the id.
   */
  int applyControl(long step, int firm, int kindCode, int operand, long value) {
    undoCount = 0;
    uncommittedControlCount++;
    ControlKind kind = ControlKind.findByCode(kindCode);
    int resultCode;
    if (kind == null) {
      resultCode = ResultCode.INVALID_TYPE;
    } else if (kind.hasFirm() && kind != ControlKind.ADD_FIRM && !hasFirm(firm)) {
      resultCode = ResultCode.INVALID_FIRM;
    } else {
      resultCode = changeState(step, firm, kind, operand, value);
    }
    appliedOutcome = step << Byte.SIZE | resultCode;
    return resultCode;
  }

  /**
   * Returns 0, or the rejection of a new order or a replace whose price and quantity are positive.
   *
   * @param price is ignored for a market order
   * @param oppositePrice the best price of the other side, or 0 if that side is empty
   */
  int checkOrder(
      int firm,
      int type,
      int side,
      int price,
      int quantity,
      int oppositePrice,
      int firmOrderCount,
      int bookOrderCount) {
    if (isBlocked(firm)) {
      return isHalted() ? ResultCode.HALTED : ResultCode.FIRM_SUSPENDED;
    }
    if (quantity > getMaxQuantity(firm)) {
      return ResultCode.QUANTITY_LIMIT;
    }
    boolean isMarket = type == OrderType.MARKET;
    if ((long) (isMarket ? oppositePrice : price) * quantity > getMaxNotional(firm)) {
      return ResultCode.NOTIONAL_LIMIT;
    }
    if (isMarket
        ? violatesMarketLimits(side, oppositePrice)
        : violatesPriceLimits(side, price, oppositePrice)) {
      return ResultCode.PRICE_BAND;
    }
    // An order that would trade is checked too: its remainder could take its maker's capacity.
    boolean canRest = type == OrderType.LIMIT || type == OrderType.POST_ONLY;
    return canRest ? checkCounts(firm, firmOrderCount, bookOrderCount) : 0;
  }

  /** Returns 0, or the rejection of a new order that can rest by the counts of resting orders. */
  int checkCounts(int firm, int firmOrderCount, int bookOrderCount) {
    if (firmOrderCount >= getMaxRestingOrders(firm)) {
      return ResultCode.RESTING_ORDER_LIMIT;
    }
    return bookOrderCount >= unreservedCapacity && firmOrderCount >= firmReserve
        ? ResultCode.BOOK_FULL
        : 0;
  }

  /** Returns the worst price at which a market order may trade. */
  int getMarketLimitPrice(int side, int oppositePrice) {
    int edge = band.getLimitPrice(side, oppositePrice);
    return PriceBand.isBeyond(side, edge, getPriceLimit(side)) ? getPriceLimit(side) : edge;
  }

  TickSizeTable getTickSizes() {
    return tickSizes;
  }

  PriceBand getBand() {
    return band;
  }

  void commit() {
    band.commit();
    if (uncommittedControlCount > 0) {
      tickSizes.commit();
      long newCount = committedControlCount + uncommittedControlCount;
      uncommittedControlCount = 0;
      undoCount = 0;
      committedOutcome = appliedOutcome;
      committedControlCount = newCount;
    }
  }

  /** Reverts the trades and the one control since the last commit. */
  void rollback() {
    if (uncommittedControlCount > 1) {
      throw new IllegalStateException(
          "cannot roll back a round of " + uncommittedControlCount + " control steps");
    }
    for (; undoCount > 0; undoCount--) {
      storeWord(undoIndexes[undoCount - 1], undoValues[undoCount - 1]);
    }
    uncommittedControlCount = 0;
    band.rollback();
    tickSizes.rollback();
  }

  void reset() {
    for (int index = 0; nonZeroWordCount > 0; index++) {
      storeWord(index, 0);
    }
    undoCount = 0;
    uncommittedControlCount = 0;
    committedOutcome = 0;
    tickSizes.reset();
    band.setPrices(0, 0);
    band.commit();
  }

  /** Returns 0 for the initial state. */
  long computeHash() {
    long hash = band.computeHash() + tickSizes.computeHash();
    for (int index = findNextWord(0); index < STORED_WORDS; index = findNextWord(index + 1)) {
      if (index < FIRM_ORIGINS || (index >= LANE_OWNERS && index < REGISTRATION_STEPS)) {
        hash = ((hash ^ hash >>> 29) + index + 1) * 0x9E3779B97F4A7C15L + words.get(index);
      }
    }
    return hash;
  }

  long getWord(int index) {
    return words.get(index);
  }

  /** Sets a stored word that is 0, without undo, and updates the words that follow from it. */
  void loadWord(int index, long value) {
    storeWord(index, value);
    if (index < VENUE && index % FIRM_WORDS == ADDED) {
      storeWord(ADDED_FIRM_COUNT, words.get(ADDED_FIRM_COUNT) + 1);
    } else if (index < VENUE
        ? index % FIRM_WORDS == KEY_STEP
        : index >= LANE_KEY_STEPS && index < FIRM_ORIGINS) {
      storeWord(LAST_KEY_STEP, Math.max(getLastKeyStep(), value));
    }
  }

  /** For a snapshot that does not record resets of ids. */
  void assumeIdsWereReset(int firm) {
    storeWord(FIRM_ORIGINS + firm, words.get(FIRM_ORIGINS + firm) | RESET_FLAG);
  }

  private int changeState(long step, int firm, ControlKind kind, int operand, long value) {
    int firmIndex = firm * FIRM_WORDS;
    return switch (kind) {
      case HALT, CLOSE -> setWord(HALTED, 1);
      case RESUME -> setWord(HALTED, 0);
      case ADD_FIRM -> addFirm(firm, step, value);
      case SUSPEND_FIRM -> setWord(firmIndex + SUSPENDED, 1);
      case RESUME_FIRM -> setWord(firmIndex + SUSPENDED, 0);
      case CANCEL_ALL, NO_OP -> ResultCode.ACCEPTED;
      case RESET_IDS -> setWord(FIRM_ORIGINS + firm, words.get(FIRM_ORIGINS + firm) | RESET_FLAG);
      case SET_FIRM_LIMIT -> setLimit(firmIndex, operand, value);
      case SET_VENUE_LIMIT -> setLimit(VENUE, operand, value);
      case SET_PRICE_BAND -> setBand(value, operand);
      case MOVE_PRICE_BAND -> moveBand(value);
      case SET_CANCEL_ON_DISCONNECT -> setDisconnectTimeout(firm, value, operand, step);
      case REVOKE_FIRM_KEY -> revokeKey(firmIndex + KEY_STEP, Math.max(step, value));
      case GRANT_LANE, END_LANE_GRANT -> changeLaneOwner(kind, operand, value);
      case START_VERSION -> startVersion(operand, value, step);
      case SET_TICK_SIZE -> setTickSize(step, value);
      case REVOKE_LANE_KEY ->
          operand < 0 || operand >= settings.laneCount()
              ? ResultCode.INVALID_QUANTITY
              : revokeKey(LANE_KEY_STEPS + operand, Math.max(step, value));
    };
  }

  /** Accepts an existing firm, so that a command can be repeated after a failover. */
  private int addFirm(int firm, long step, long nameHash) {
    if (hasFirm(firm)) {
      return ResultCode.ACCEPTED;
    }
    if (!LaneOwnerRules.admitsUser(getLaneOwner(settings.getLane(firm)), nameHash)) {
      return ResultCode.INVALID_QUANTITY;
    }
    setWord(ADDED_FIRM_COUNT, words.get(ADDED_FIRM_COUNT) + 1);
    setWord(FIRM_ORIGINS + firm, step << 1);
    return setWord(firm * FIRM_WORDS + ADDED, 1);
  }

  private int setTickSize(long step, long sizeCode) {
    if (getProtocolVersion() == ProtocolVersions.FIRST) {
      return ResultCode.INVALID_TYPE;
    }
    if (!TickSizeCodes.isValidCode(sizeCode)) {
      return ResultCode.INVALID_QUANTITY;
    }
    tickSizes.addSize(step, sizeCode);
    return setWord(TICK_SIZE, sizeCode);
  }

  /** Accepts a version that has started, so that a command can be repeated. */
  private int startVersion(int version, long marker, long step) {
    if (marker != ControlStep.VERSION_MARKER) {
      return ResultCode.INVALID_QUANTITY;
    }
    checkIsSupported(version);
    if (version > ProtocolVersions.FIRST && words.get(SECOND_VERSION_STEP) == 0) {
      setWord(SECOND_VERSION_STEP, step);
    }
    return version > getProtocolVersion()
        ? setWord(PROTOCOL_VERSION, version)
        : ResultCode.ACCEPTED;
  }

  /** Later steps can follow rules that this build lacks, so it must not apply them. */
  static void checkIsSupported(int version) {
    if (version > ProtocolVersions.SUPPORTED.max()) {
      throw new NovaraException(
          "the log has started protocol version %d, but this release supports only %s: install the newer release"
              .formatted(version, ProtocolVersions.SUPPORTED));
    }
  }

  private int changeLaneOwner(ControlKind kind, int lane, long grant) {
    if (lane < 0 || lane >= settings.laneCount() || !LaneOwnerRules.isValidOwner(grant)) {
      return ResultCode.INVALID_QUANTITY;
    }
    long owner = getLaneOwner(lane);
    if (kind == ControlKind.END_LANE_GRANT) {
      return setWord(LANE_OWNERS + lane, LaneOwnerRules.removeGrant(owner, grant));
    }
    return LaneOwnerRules.admitsGrant(owner, grant)
        ? setWord(LANE_OWNERS + lane, owner | grant)
        : ResultCode.INVALID_QUANTITY;
  }

  private int setDisconnectTimeout(int firm, long timeoutNanos, int operand, long step) {
    if (timeoutNanos < 0) {
      return ResultCode.INVALID_QUANTITY;
    }
    boolean isKept =
        operand == ControlStep.KEEPS_REGISTRATION && getProtocolVersion() > ProtocolVersions.FIRST;
    boolean writesRecords = isKept || operand == ControlStep.WRITES_RECORDS;
    if (writesRecords && getFirstRecordStep(getLane(firm)) == 0) {
      setWord(FIRST_RECORD_STEPS + getLane(firm), step);
    }
    if (writesRecords && words.get(FIRM_RECORD_STEPS + firm) == 0) {
      setWord(FIRM_RECORD_STEPS + firm, step);
    }
    if (timeoutNanos > 0 && !isKept) {
      setWord(REGISTRATION_STEPS + firm, step);
    }
    return setWord(firm * FIRM_WORDS + DISCONNECT_TIMEOUT, timeoutNanos);
  }

  private int setLimit(int firstIndex, int limitCode, long value) {
    if (!isValidLimit(firstIndex, limitCode, value)) {
      return ResultCode.INVALID_QUANTITY;
    }
    if (limitCode == VenueLimit.PRICE_BAND_BPS.getCode()) {
      band.setPrices(0, 0);
    }
    return setWord(firstIndex + limitCode, value + 1);
  }

  private int setBand(long widthBps, int intervalMillis) {
    int limitCode = VenueLimit.PRICE_BAND_BPS.getCode();
    if (intervalMillis < 0 || !isValidLimit(VENUE, limitCode, widthBps)) {
      return ResultCode.INVALID_QUANTITY;
    }
    // The step that upgrades a log keeps its last trade, so that the next trade is bounded too.
    if (hasBandInterval() || widthBps <= VenueLimit.NONE) {
      band.setPrices(0, 0);
    }
    setWord(BAND_INTERVAL, intervalMillis + 1L);
    return setWord(VENUE + limitCode, widthBps + 1);
  }

  private int moveBand(long targetPrice) {
    if (!hasBandInterval() || targetPrice < 1 || targetPrice > Integer.MAX_VALUE) {
      return ResultCode.INVALID_QUANTITY;
    }
    band.moveReference((int) targetPrice);
    return ResultCode.ACCEPTED;
  }

  private int revokeKey(int index, long keyStep) {
    setWord(LAST_KEY_STEP, Math.max(getLastKeyStep(), keyStep));
    return setWord(index, Math.max(words.get(index), keyStep));
  }

  /** Changes a word with undo, and returns ACCEPTED. */
  private int setWord(int index, long value) {
    undoIndexes[undoCount] = index;
    undoValues[undoCount++] = words.get(index);
    storeWord(index, value);
    return ResultCode.ACCEPTED;
  }

  private void storeWord(int index, long value) {
    nonZeroWordCount += (value != 0 ? 1 : 0) - (words.get(index) != 0 ? 1 : 0);
    words.setRelease(index, value);
    if (index == ADDED_FIRM_COUNT || index == VENUE + VenueLimit.BOOK_RESERVE_PERCENT.getCode()) {
      updateReserve();
    }
  }

  /** Returns the first index from {@code index} on whose word is not 0, or STORED_WORDS. */
  int findNextWord(int index) {
    while (index < STORED_WORDS && words.getPlain(index) == 0) {
      index++;
    }
    return index;
  }

  static boolean isValidLimit(int firstIndex, int limitCode, long value) {
    VenueLimit limit = VenueLimit.findByCode(limitCode);
    return limit != null
        && (firstIndex == VENUE || limit.isPerFirm())
        && value >= VenueLimit.UNSET
        && value <= limit.getMaxValue();
  }

  private long getEffectiveMaximum(int firm, VenueLimit limit) {
    long firmValue = getFirmLimit(firm, limit);
    long value = firmValue == VenueLimit.UNSET ? getVenueLimit(limit) : firmValue;
    return value > VenueLimit.NONE ? value : limit.getMaxValue();
  }

  private void updateReserve() {
    long percent = Math.max(getVenueLimit(VenueLimit.BOOK_RESERVE_PERCENT), 0);
    long reservedCount = Math.ceilDiv(settings.bookCapacity() * percent, 100);
    long share = Math.max(reservedCount / getFirmCount(), 1);
    unreservedCapacity =
        settings.bookCapacity() - (int) Math.min(reservedCount, share * (getFirmCount() - 1));
    firmReserve = reservedCount == 0 ? Integer.MAX_VALUE : (int) share;
  }

  private boolean violatesPriceLimits(int side, int price, int oppositePrice) {
    return price < getPriceLimit(SELL)
        || price > getPriceLimit(BUY)
        || band.rejectsOrder(side, price, oppositePrice);
  }

  private boolean violatesMarketLimits(int side, int oppositePrice) {
    int limitPrice = getMarketLimitPrice(side, oppositePrice);
    return oppositePrice != 0
        && (PriceBand.isBeyond(side, oppositePrice, limitPrice)
            || band.rejectsOrder(side, limitPrice, oppositePrice));
  }

  /** Returns MAX_PRICE for a buy and MIN_PRICE for a sell. */
  int getPriceLimit(int side) {
    long value = getVenueLimit(side == BUY ? VenueLimit.MAX_PRICE : VenueLimit.MIN_PRICE);
    return value > VenueLimit.NONE ? (int) value : PriceBand.getExtremePrice(side);
  }
}
