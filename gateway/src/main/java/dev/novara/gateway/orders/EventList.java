package dev.novara.gateway.orders;

import dev.novara.client.EventKind;
import dev.novara.client.Side;
import dev.novara.gateway.orders.FinalStep.Event;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The events of a step in about 7 bytes each, so that those of a close fit in the heap. In a page,
 * an event is a code for its kind and side, and then the difference of each other field from the
 * previous event, as a zigzag varint. Pages are never stored.
 *
 * <p>Once the list is complete, another thread may iterate over it.
 */
public final class EventList extends AbstractList<Event> {
  static final int PAGE_EVENT_COUNT = 128;

  private static final int MAX_EVENT_BYTES = 1 + 3 * 5 + 10;
  private static final List<EventKind> KINDS = List.of(EventKind.values());
  private static final List<Side> SIDES = List.of(Side.values());
  private static final Event INITIAL_EVENT = new Event(EventKind.CANCEL, 0, 0, Side.BUY, 0, 0);

  private List<byte[]> pages = new ArrayList<>();

  /** Fewer than a page. */
  private List<Event> lastEvents = new ArrayList<>();

  // Only get uses these.
  private List<Event> decodedEvents = List.of();
  private int decodedPageIndex = -1;

  /** Returns whether the list is much smaller than its stored form. */
  public boolean hasPages() {
    return !pages.isEmpty();
  }

  @Override
  public int size() {
    return pages.size() * PAGE_EVENT_COUNT + lastEvents.size();
  }

  @Override
  public boolean add(Event event) {
    lastEvents.add(event);
    if (lastEvents.size() == PAGE_EVENT_COUNT) {
      pages.add(encodePage(lastEvents));
      lastEvents.clear();
    }
    return true;
  }

  @Override
  public Event get(int index) {
    int pageIndex = Objects.checkIndex(index, size()) / PAGE_EVENT_COUNT;
    if (pageIndex < pages.size() && pageIndex != decodedPageIndex) {
      decodedEvents = decodePage(pages.get(pageIndex));
      decodedPageIndex = pageIndex;
    }
    return (pageIndex < pages.size() ? decodedEvents : lastEvents).get(index % PAGE_EVENT_COUNT);
  }

  @Override
  public Iterator<Event> iterator() {
    return new PageIterator(pages.iterator(), Collections.unmodifiableList(lastEvents).iterator());
  }

  @Override
  public boolean removeIf(Predicate<? super Event> filter) {
    int oldSize = size();
    var kept = new EventList();
    stream().filter(filter.negate()).forEach(kept::add);
    pages = kept.pages;
    lastEvents = kept.lastEvents;
    decodedPageIndex = -1;
    return size() < oldSize;
  }

  private static byte[] encodePage(List<Event> events) {
    ByteBuffer output = ByteBuffer.allocate(events.size() * MAX_EVENT_BYTES);
    Event previous = INITIAL_EVENT;
    for (Event event : events) {
      output.put((byte) (KINDS.indexOf(event.kind()) << 1 | SIDES.indexOf(event.side())));
      putVarint(output, (long) event.recordIndex() - previous.recordIndex());
      putVarint(output, event.bookOrderId() - previous.bookOrderId());
      putVarint(output, (long) event.price() - previous.price());
      putVarint(output, (long) event.quantity() - previous.quantity());
      previous = event;
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  private static List<Event> decodePage(byte[] page) {
    ByteBuffer input = ByteBuffer.wrap(page);
    List<Event> events = new ArrayList<>(PAGE_EVENT_COUNT);
    Event event = INITIAL_EVENT;
    while (input.hasRemaining()) {
      int code = input.get();
      event =
          new Event(
              KINDS.get(code >> 1),
              (int) (event.recordIndex() + readVarint(input)),
              event.bookOrderId() + readVarint(input),
              SIDES.get(code & 1),
              (int) (event.price() + readVarint(input)),
              (int) (event.quantity() + readVarint(input)));
      events.add(event);
    }
    return events;
  }

  private static void putVarint(ByteBuffer output, long value) {
    long bits = (value << 1) ^ (value >> (Long.SIZE - 1));
    for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
      output.put((byte) (bits | 0x80));
    }
    output.put((byte) bits);
  }

  private static long readVarint(ByteBuffer input) {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      bits |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
  }

  private static final class PageIterator implements Iterator<Event> {
    private final Iterator<byte[]> pages;
    private final Iterator<Event> lastEvents;
    private Iterator<Event> pageEvents = Collections.emptyIterator();

    PageIterator(Iterator<byte[]> pages, Iterator<Event> lastEvents) {
      this.pages = pages;
      this.lastEvents = lastEvents;
    }

    @Override
    public boolean hasNext() {
      return pageEvents.hasNext() || pages.hasNext() || lastEvents.hasNext();
    }

    @Override
    public Event next() {
      if (!pageEvents.hasNext() && pages.hasNext()) {
        pageEvents = decodePage(pages.next()).iterator();
      }
      return pageEvents.hasNext() ? pageEvents.next() : lastEvents.next();
    }
  }
}
