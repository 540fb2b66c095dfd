/*
 * Sends one limit order, and prints its first response, its events and its outcome.
 * Written from docs/protocol/lanes.md and docs/protocol/events.md.
 *
 *   cc -std=c11 -O2 -o order order.c
 *   ./order LANE_DIRECTORY FIRM ID buy|sell PRICE QUANTITY
 */
#define _POSIX_C_SOURCE 200809L

#include <fcntl.h>
#include <inttypes.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define CONTROL_SIGNATURE UINT64_C(0x000000024C54434E)
#define FINALITY_MAGIC UINT64_C(0x544E564541564F4E)
#define TIMEOUT_NANOS INT64_C(30000000000)
#define TAG_MASK UINT64_C(0xFFFFFF)

enum { TYPE_LIMIT = 1, NO_SEAT = 3, CODE_BUSY = 0, CODE_FILLED = 3 };
enum { LAST_ACCEPTANCE = 4, FIRST_REJECTION = 8, LAST_REJECTION = 24 };
enum outcome { OPEN, FINAL, REVOKED };

struct lane {
  char *control, *requests, *finality, *events;
  uint64_t index, seat_count, request_capacity, event_capacity, epoch_capacity, stamp_nanos;
  int finality_descriptor;
};

struct decision {
  uint64_t seat, epoch, committed_step;
  int64_t cutoff_nanos;
};

struct order {
  uint64_t firm, id, side, price, quantity;
};

struct response {
  uint64_t code, epoch, step, detail;
};

static int64_t deadline_nanos;

static _Noreturn void exit_with_error(const char *message, const char *subject) {
  fprintf(stderr, "order: %s %s\n", message, subject);
  exit(2);
}

static uint64_t load_word(char *base, uint64_t offset) {
  return atomic_load_explicit((_Atomic uint64_t *)(base + offset), memory_order_acquire);
}

static void store_word(char *base, uint64_t offset, uint64_t value) {
  atomic_store_explicit((_Atomic uint64_t *)(base + offset), value, memory_order_release);
}

static int64_t read_clock(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * INT64_C(1000000000) + time.tv_nsec;
}

static void yield_until_deadline(const char *awaited) {
  if (read_clock() > deadline_nanos) exit_with_error("timeout while waiting for", awaited);
  sched_yield();
}

static int open_file(const char *directory, const char *name_format, uint64_t lane, int flags) {
  char name[64], path[4096];
  snprintf(name, sizeof name, name_format, lane);
  snprintf(path, sizeof path, "%s/%s", directory, name);
  int descriptor = open(path, flags, 0600);
  if (descriptor < 0) exit_with_error("cannot open", path);
  return descriptor;
}

static char *map_file(const char *directory, const char *name_format, uint64_t lane, int flags) {
  int descriptor = open_file(directory, name_format, lane, flags);
  int protection = flags == O_RDWR ? PROT_READ | PROT_WRITE : PROT_READ;
  struct stat status;
  if (fstat(descriptor, &status) != 0) exit_with_error("cannot read a file size in", directory);
  char *address = mmap(NULL, (size_t)status.st_size, protection, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) exit_with_error("cannot map a file in", directory);
  return address;
}

static struct lane open_lane(const char *directory, uint64_t firm) {
  struct lane lane;
  lane.control = map_file(directory, "control", 0, O_RDONLY);
  lane.finality = map_file(directory, "finality", 0, O_RDONLY);
  lane.finality_descriptor = open_file(directory, "finality", 0, O_RDONLY);
  if (load_word(lane.control, 0) != CONTROL_SIGNATURE ||
      load_word(lane.finality, 0) != FINALITY_MAGIC || load_word(lane.finality, 8) != 2) {
    exit_with_error("another format version is required of", directory);
  }
  lane.index = firm % load_word(lane.control, 24);
  lane.seat_count = load_word(lane.control, 48);
  lane.request_capacity = load_word(lane.control, 72);
  lane.stamp_nanos = 1;
  while (64 * lane.stamp_nanos <= load_word(lane.control, 56)) lane.stamp_nanos *= 2;
  lane.event_capacity = load_word(lane.finality, 32);
  lane.epoch_capacity = load_word(lane.finality, 40);
  int lock_descriptor = open_file(directory, "lane-%" PRIu64 ".lock", lane.index, O_RDWR | O_CREAT);
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(lock_descriptor, F_SETLK, &lock) != 0) {
    exit_with_error("the lane has another client in", directory);
  }
  lane.requests = map_file(directory, "lane-%" PRIu64 ".requests", lane.index, O_RDWR);
  lane.events = map_file(directory, "lane-%" PRIu64 ".events", lane.index, O_RDONLY);
  return lane;
}

/* A client that polls all the time should read the notification instead. */
static struct decision read_decision(const struct lane *lane) {
  for (;;) {
    uint64_t base_ticks = load_word(lane->control, 768) / 32;
    uint64_t word = load_word(lane->control, 8192);
    struct decision decision = {.seat = word & 3, .epoch = INT32_MAX};
    if (decision.seat != NO_SEAT) {
      char *seat = lane->control + 1024 + 256 * decision.seat;
      decision.epoch = load_word(seat, 0);
      uint64_t base_step = load_word(seat, 8);
      word = load_word(lane->control, 8192);
      if ((word & 3) != decision.seat || load_word(seat, 8) != base_step ||
          load_word(seat, 0) != decision.epoch) {
        continue;
      }
      decision.committed_step = base_step + (((word >> 2) - base_step) & 0xFFFFF);
    }
    uint64_t offset_ticks = (word - (base_ticks << 22)) >> 22;
    decision.cutoff_nanos = (int64_t)(base_ticks + offset_ticks) * 32;
    return decision;
  }
}

static struct response send_order(const struct lane *lane, const struct order *order) {
  struct decision decision = read_decision(lane);
  uint64_t tag = load_word(lane->requests, 64 * lane->index) & TAG_MASK;
  uint64_t seat = decision.seat == NO_SEAT ? 0 : decision.seat;
  uint64_t slot_index = seat * lane->request_capacity + tag % lane->request_capacity;
  char *slot = lane->requests + 4096 + 64 * slot_index;
  int64_t timestamp = read_clock();
  store_word(slot, 0, order->firm | TYPE_LIMIT << 16 | order->side << 20 | tag << 40);
  store_word(slot, 8, (uint64_t)timestamp);
  store_word(slot, 16, order->id);
  store_word(slot, 24, 0);
  store_word(slot, 32, order->price | order->quantity << 32);
  store_word(slot, 40, 0);
  store_word(slot, 48, UINT64_C(1) << 63);
  /* Every earlier request is answered, so all four stamps can be this one's. */
  uint64_t stamps = (((uint64_t)timestamp / lane->stamp_nanos) & 0x7F) * 0x01010101;
  store_word(lane->requests, 64 * lane->index, ((tag + 1) & TAG_MASK) | stamps << 32);

  while ((decision = read_decision(lane)).cutoff_nanos < timestamp) {
    yield_until_deadline("a first response");
  }
  uint64_t word = load_word(slot, 40);
  struct response response = {word & 0xFF, word >> 8 & 0xFFFFFFFF, load_word(slot, 48),
                              load_word(slot, 56)};
  /* Bit 31 marks a handle in place of the traded quantity. */
  if (response.code < FIRST_REJECTION && response.detail >> 31 & 1) response.detail &= ~UINT64_C(0xFFFFFFFF);
  bool is_committed =
      (word & 0x7F) != 0 && word >> 40 == tag &&
      (response.epoch == decision.epoch ? response.step <= decision.committed_step
                                        : response.epoch < decision.epoch);
  bool is_valid_code = (response.code >= 1 && response.code <= LAST_ACCEPTANCE) ||
                       (response.code >= FIRST_REJECTION && response.code <= LAST_REJECTION);
  /* A round that lost, also one of an earlier lap, leaves a response that is not committed. */
  bool is_of_lost_round =
      (word >> 40) % lane->request_capacity == tag % lane->request_capacity &&
      response.epoch <= decision.epoch;
  if (load_word(slot, 8) != (uint64_t)timestamp || response.step == 0 ||
      (is_committed ? !is_valid_code : word != 0 && !is_of_lost_round)) {
    exit_with_error("the request file was damaged:", "read the result from the feed");
  }
  response.code = is_committed ? response.code : CODE_BUSY;
  return response;
}

/* Reads an epoch word and a first step. The file grows, so its end may not be mapped. */
static void read_epoch(const struct lane *lane, uint64_t seat, uint64_t index, uint64_t entry[2]) {
  uint64_t extent_bytes = 16 * lane->epoch_capacity, part = index / lane->epoch_capacity;
  uint64_t offset = part == 0 ? 128 + seat * (256 + extent_bytes) + 256
                              : 128 + lane->seat_count * (256 + part * extent_bytes) +
                                    seat * extent_bytes;
  offset += 16 * (index % lane->epoch_capacity);
  if (pread(lane->finality_descriptor, entry, 16, (off_t)offset) != 16) {
    exit_with_error("cannot read an epoch from", "finality");
  }
}

static enum outcome read_outcome(const struct lane *lane, const struct response *response) {
  for (uint64_t seat = 0; seat < lane->seat_count; seat++) {
    char *record = lane->finality + 128 + seat * (256 + 16 * lane->epoch_capacity);
    uint64_t final_step = load_word(record, 0);
    uint64_t epoch_count = load_word(record, 8);
    bool is_in_history = false;
    for (uint64_t index = 0; index < epoch_count; index++) {
      uint64_t entry[2];
      read_epoch(lane, seat, index, entry);
      uint64_t epoch = (uint32_t)entry[0];
      if (epoch > response->epoch) {
        return is_in_history && response->step < entry[1] ? FINAL : REVOKED;
      }
      is_in_history = epoch == response->epoch;
    }
    if (is_in_history && response->step <= final_step) return FINAL;
  }
  return OPEN;
}

static char *get_event_ring(const struct lane *lane, uint64_t seat) {
  return lane->events + 1152 + seat * (128 + 32 * lane->event_capacity);
}

/* Prints the events of the response's step among the entries from first_index on. */
static void print_events(const struct lane *lane, uint64_t seat, uint64_t first_index,
                         const struct response *response) {
  static const char *const KIND_NAMES[] = {"", "MAKER_FILL", "TAKER_FILL", "CANCEL", "COMPLETE"};
  char *ring = get_event_ring(lane, seat);
  for (uint64_t index = first_index, tail = load_word(ring, 0); index < tail; index++) {
    char *entry = ring + 128 + 32 * (index % lane->event_capacity);
    uint64_t header = load_word(entry, 0), step = load_word(entry, 8);
    uint64_t id = load_word(entry, 16), price_quantity = load_word(entry, 24);
    if (load_word(ring, 0) - index > lane->event_capacity - lane->event_capacity / 8) {
      exit_with_error("events were overwritten:", "read them from the feed");
    }
    uint64_t kind = header >> 16 & 0xF;
    if (kind >= 1 && kind <= 4 && header >> 32 == response->epoch && step == response->step) {
      printf("%s id=%" PRIu64 " price=%" PRIu64 " quantity=%" PRIu64 "\n", KIND_NAMES[kind], id,
             price_quantity & 0xFFFFFFFF, price_quantity >> 32);
    }
  }
}

static uint64_t parse_number(const char *text, uint64_t maximum) {
  char *end;
  uint64_t value = strtoull(text, &end, 10);
  if (end == text || *end != '\0' || value > maximum) exit_with_error("invalid number", text);
  return value;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 7 || (strcmp(arguments[4], "buy") && strcmp(arguments[4], "sell"))) {
    exit_with_error("usage:", "order LANE_DIRECTORY FIRM ID buy|sell PRICE QUANTITY");
  }
  struct order order = {parse_number(arguments[2], UINT16_MAX),
                        parse_number(arguments[3], INT64_MAX), strcmp(arguments[4], "sell") == 0,
                        parse_number(arguments[5], INT32_MAX),
                        parse_number(arguments[6], INT32_MAX)};
  struct lane lane = open_lane(arguments[1], order.firm);
  uint64_t event_tails[NO_SEAT];
  for (uint64_t seat = 0; seat < lane.seat_count; seat++) {
    event_tails[seat] = load_word(get_event_ring(&lane, seat), 0);
  }
  deadline_nanos = read_clock() + TIMEOUT_NANOS;

  struct response response;
  while ((response = send_order(&lane, &order)).code == CODE_BUSY) {
    yield_until_deadline("a response other than BUSY");
  }
  if (response.code >= FIRST_REJECTION) {
    printf("REJECTED code=%" PRIu64 "\n", response.code);
  } else {
    printf("%s traded=%" PRIu64 "\n", response.code == CODE_FILLED ? "FILLED" : "ACCEPTED",
           response.detail & 0xFFFFFFFF);
  }
  enum outcome outcome;
  while ((outcome = read_outcome(&lane, &response)) == OPEN) {
    yield_until_deadline("finality");
  }
  for (uint64_t seat = 0; outcome == FINAL && seat < lane.seat_count; seat++) {
    print_events(&lane, seat, event_tails[seat], &response);
  }
  puts(outcome == FINAL ? "FINAL" : "REVOKED");
  return outcome == FINAL && response.code < FIRST_REJECTION ? 0 : 1;
}
