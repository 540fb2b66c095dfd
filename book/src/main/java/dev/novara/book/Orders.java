package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.DAY_BIT;
import static dev.novara.book.Layout.FIRM_MASK;
import static dev.novara.book.Layout.FIRM_MULTIPLIER;
import static dev.novara.book.Layout.ID_MULTIPLIER;
import static dev.novara.book.Layout.INVERSE_ID_MULTIPLIER;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NODE_ORIGIN;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.NURSERY_PRICES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.QUEUED_BIT;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.SIDE_SHIFT;
import static dev.novara.book.Layout.TABLE;

import dev.novara.protocol.OrderFlags;
import java.math.BigInteger;
import java.util.SplittableRandom;

/** Reads the fields of order records and their nodes, and edits circular lists of links. */
final class Orders {
  /** Three times this is 2^33 + 1. */
  private static final long INVERSE_OF_THREE = 0xAAAA_AAABL;

  private Orders() {}

  static void chooseMultipliers(long base, long hashSeed) {
    var random = new SplittableRandom(hashSeed);
    long idMultiplier = Nursery.chooseIdMultiplier(random);
    BigInteger modulus = BigInteger.TWO.pow(Long.SIZE);
    putLong(base, ID_MULTIPLIER, idMultiplier);
    putLong(base, FIRM_MULTIPLIER, random.nextLong() | 1);
    putLong(
        base,
        INVERSE_ID_MULTIPLIER,
        BigInteger.valueOf(idMultiplier).modInverse(modulus).longValue());
  }

  static long getId(long base, long order) {
    long firmTerm = getFirm(base, order) * getLong(base, FIRM_MULTIPLIER);
    return (getLong(base, order + KEY) - firmTerm) * getLong(base, INVERSE_ID_MULTIPLIER);
  }

  static int getQuantity(long base, long order) {
    return getInt(base, order + QUANTITY);
  }

  static long getOwner(long base, long order) {
    return getUnsignedShort(base, order + OWNER);
  }

  static int getFirm(long base, long order) {
    return (int) getOwner(base, order) & FIRM_MASK;
  }

  static int getSide(long base, long order) {
    return (int) getOwner(base, order) >>> SIDE_SHIFT & OrderFlags.SELL;
  }

  /** Returns {@link OrderFlags#DAY} or 0. */
  static int getDayFlag(long base, long order) {
    return ((int) getOwner(base, order) & DAY_BIT) / (DAY_BIT / OrderFlags.DAY);
  }

  static boolean isQueued(long base, long order) {
    return (getOwner(base, order) & QUEUED_BIT) != 0;
  }

  /** Returns whether {@code order} is live and of {@code firm}. */
  static boolean isLiveOrderOf(long base, long order, int firm) {
    return getQuantity(base, order) != 0 && getFirm(base, order) == firm;
  }

  static int packOwner(int firm, int side, int dayFlag) {
    return firm | side << SIDE_SHIFT | dayFlag * (DAY_BIT / OrderFlags.DAY);
  }

  static long getNode(long base, long order) {
    return getLong(base, NODE_ORIGIN) + (order >>> 1) * 3;
  }

  static long getOrderOfNode(long base, long node) {
    return ((node - getLong(base, NODE_ORIGIN)) * INVERSE_OF_THREE) >>> 32;
  }

  static int getQuantityOfNode(long base, long node) {
    return getQuantity(base, getOrderOfNode(base, node));
  }

  /** Returns the offset of the price of a nursery order. */
  static long getNurseryPriceField(long order) {
    return (order >>> 2) + (NURSERY_PRICES - NURSERY / 4);
  }

  /** Returns the rank of a nursery order whose price is positive. */
  static long getNurseryRank(long base, long order, long owner) {
    long side = owner >>> SIDE_SHIFT & OrderFlags.SELL;
    return PriceTrie.toRank(getUnsignedInt(base, getNurseryPriceField(order)), side);
  }

  /** Returns the rank of an order that is queued. */
  static long getQueuedRank(long base, long order) {
    return getUnsignedInt(base, getNode(base, order) + RANK);
  }

  /** Returns the price of any order, without a branch. It is undefined for NULL. */
  static int getPrice(long base, long order) {
    long nodeField = getNode(base, order) + RANK;
    long nurseryMask = (order - TABLE) >> 63;
    int value = getInt(base, nodeField + ((getNurseryPriceField(order) - nodeField) & nurseryMask));
    return value ^ ((value ^ PriceTrie.toPrice(value)) & ~(int) nurseryMask);
  }

  /** Returns the price of an order that is queued, or 0 for NULL. */
  static int getQueuedPrice(long base, long order) {
    return order == NULL ? 0 : PriceTrie.toPrice((int) getQueuedRank(base, order));
  }

  static void insertLinks(long base, long links, long previous, long next) {
    putInt(base, links + PREVIOUS, previous);
    putInt(base, links + NEXT, next);
    putInt(base, previous + NEXT, links);
    putInt(base, next + PREVIOUS, links);
  }

  /** Returns whether the list is then empty. */
  static boolean removeLinks(long base, long links) {
    long previous = getUnsignedInt(base, links + PREVIOUS);
    long next = getUnsignedInt(base, links + NEXT);
    putInt(base, previous + NEXT, next);
    putInt(base, next + PREVIOUS, previous);
    return previous == next;
  }

  static void moveLinks(long base, long source, long destination) {
    long previous = getUnsignedInt(base, source + PREVIOUS);
    insertLinks(base, destination, previous, getUnsignedInt(base, source + NEXT));
  }
}
