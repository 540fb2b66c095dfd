/*
 * A header-only client for one Novara lane, in C11. It follows docs/protocol/lanes.md and
 * docs/protocol/events.md. After a change of the lane format, recompile with the new header.
 *
 * One thread uses a lane. While a sequencer runs on its host, novara_offer and novara_poll_response
 * make no system call, and novara_poll_event makes one only for a new epoch or position. The library
 * stores no state, so a restarted program must read its open results from the feed. Names that start
 * with novara_internal_ are not part of the interface. Define _POSIX_C_SOURCE as 200809L or higher
 * before the first include.
 */
#ifndef NOVARA_LANE_H
#define NOVARA_LANE_H

#include <fcntl.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define NOVARA_LANE_FORMAT_VERSION 3

enum novara_status {
  NOVARA_OK,
  NOVARA_NOT_READY,       /* Nothing to deliver yet. */
  NOVARA_RING_FULL,       /* Poll the responses first. */
  NOVARA_CLOSED_INTERVAL, /* No responder is running, or a freeze of the host is expected. */
  NOVARA_SYSTEM_ERROR,    /* See errno. */
  NOVARA_OTHER_FORMAT,
  NOVARA_LANE_IN_USE,
  NOVARA_LANE_DETACHED,
  NOVARA_DAMAGED,
  NOVARA_EVENTS_LOST,
  NOVARA_DIRECTORY_REPLACED /* Close the lane, and open it again. */
};

enum novara_type {
  NOVARA_LIMIT = 1,
  NOVARA_IOC,
  NOVARA_MARKET,
  NOVARA_FOK,
  NOVARA_POST_ONLY,
  NOVARA_CANCEL,
  NOVARA_REDUCE,
  NOVARA_REPLACE,
  NOVARA_MASS_CANCEL,
  NOVARA_AMEND = 12
};

enum novara_flag { NOVARA_BUY = 0, NOVARA_SELL = 1, NOVARA_SELF_TRADE_PREVENTION = 2 };

enum novara_code {
  NOVARA_BUSY,
  NOVARA_ACCEPTED,
  NOVARA_RESTING,
  NOVARA_FILLED,
  NOVARA_PENDING,
  NOVARA_FIRST_REJECTION = 8
};

enum novara_event_kind {
  NOVARA_MAKER_FILL = 1,
  NOVARA_TAKER_FILL,
  NOVARA_CANCEL_EVENT,
  NOVARA_COMPLETE
};

enum novara_outcome { NOVARA_OPEN, NOVARA_FINAL, NOVARA_REVOKED };

struct novara_request {
  uint16_t firm;
  uint8_t type, flags;
  uint64_t client_order_id, target_order_id;
  int32_t price, quantity;
};

/* The epoch, step and detail of a BUSY response are 0. */
struct novara_response {
  uint64_t client_order_id, code, epoch, step, detail;
};

/* An event is provisional until novara_read_outcome finds its epoch and step final. */
struct novara_event {
  uint16_t firm;
  uint8_t kind;
  uint64_t epoch, step, order_id;
  int32_t price, quantity;
  uint8_t side; /* NOVARA_BUY or NOVARA_SELL */
};

enum { NOVARA_INTERNAL_NO_SEAT = 3, NOVARA_INTERNAL_STEP_RANGE = 1 << 20 };
#define NOVARA_INTERNAL_TAG_MASK UINT64_C(0xFFFFFF)

struct novara_internal_mapping {
  char *address;
  size_t size;
};

struct novara_internal_open_request {
  char *slot;
  int64_t timestamp;
  uint64_t client_order_id;
};

/* The next event to deliver. It names no ring entry, so any ring that holds it can serve it. */
struct novara_internal_event_position {
  /* The step is 0 until the position is known, and the epoch until the history has that step. */
  uint64_t epoch, step, index_in_step;
  /* The epoch's index in the final history, and its successor there, or 0 if it has none yet. */
  uint64_t history_index, next_epoch, next_first_step;
  bool is_attached;
  uint64_t seat, cursor;
  /* The entries below barrier_tail wait for the responses of the requests below barrier_end. */
  uint64_t barrier_tail, barrier_end;
};

/* The most advanced final position of all seats. `seat` has the longest history. */
struct novara_internal_finality {
  uint64_t step, epoch_count, seat;
  bool has_been_current;
};

/* Its fields are private. */
struct novara_lane {
  struct novara_internal_mapping control, requests, finality, events;
  int finality_descriptor, lock_descriptor;
  uint64_t index, seat_count, ring_capacity, event_capacity, epoch_capacity, stamp_shift;
  int64_t bound_nanos;
  uint64_t tail_word, cancel_flags, published_end, delivered_end;
  struct novara_internal_open_request *open_requests;
  struct novara_internal_event_position position;
  /* The last decision that was read. */
  uint64_t seat, epoch, committed_step;
  int64_t cutoff_nanos;
  /* Those of the last applied request that was delivered. */
  uint64_t delivered_epoch, delivered_step;
};

static inline const char *novara_describe_status(enum novara_status status) {
  static const char *const DESCRIPTIONS[] = {
      "success",
      "no response or event is ready",
      "the ring is full",
      "the lane accepts no request now",
      "a file of the lane directory cannot be opened or read",
      "the lane directory has another format: recompile with the header of the sequencers' release",
      "the lane has another client",
      "the lane is detached",
      "the request file was damaged: read the results from the feed",
      "no ring of this host holds the next events: read them from the feed",
      "the lane directory was deleted or created again: open the lane again"};
  return DESCRIPTIONS[status];
}

static inline int64_t novara_read_clock(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * INT64_C(1000000000) + time.tv_nsec;
}

static inline uint64_t novara_internal_load(char *base, uint64_t offset) {
  return atomic_load_explicit((_Atomic uint64_t *)(base + offset), memory_order_acquire);
}

static inline void novara_internal_store(char *base, uint64_t offset, uint64_t value) {
  atomic_store_explicit((_Atomic uint64_t *)(base + offset), value, memory_order_release);
}

static inline uint64_t novara_internal_mix(uint64_t sum, uint64_t word) {
  return (sum + word) * UINT64_C(0x9E3779B97F4A7C15);
}

/* Opens a file of the directory, or that of the lane with the extension `name`. */
static inline int novara_internal_open_file(const char *directory, const struct novara_lane *lane,
                                            const char *name, int flags) {
  char path[4096];
  int length = lane ? snprintf(path, sizeof path, "%s/lane-%d.%s", directory, (int)lane->index, name)
                    : snprintf(path, sizeof path, "%s/%s", directory, name);
  return length < 0 || (size_t)length >= sizeof path ? -1 : open(path, flags | O_CLOEXEC, 0600);
}

static inline bool novara_internal_map_file(struct novara_internal_mapping *mapping,
                                            const char *directory, const struct novara_lane *lane,
                                            const char *name, int flags) {
  int descriptor = novara_internal_open_file(directory, lane, name, flags);
  if (descriptor < 0) return false;
  struct stat status;
  int protection = flags == O_RDWR ? PROT_READ | PROT_WRITE : PROT_READ;
  void *address = fstat(descriptor, &status) != 0
                      ? MAP_FAILED
                      : mmap(NULL, (size_t)status.st_size, protection, MAP_SHARED, descriptor, 0);
  close(descriptor);
  if (address == MAP_FAILED) return false;
  *mapping = (struct novara_internal_mapping){address, (size_t)status.st_size};
  return true;
}

static inline int64_t novara_internal_extend_cutoff(uint64_t word, int64_t base_nanos) {
  uint64_t base_ticks = (uint64_t)base_nanos / 32;
  return (int64_t)(base_ticks + ((word - (base_ticks << 22)) >> 22)) * 32;
}

static inline uint64_t novara_internal_extend_step(uint64_t word, uint64_t base_step) {
  return base_step + ((word >> 2) - base_step) % NOVARA_INTERNAL_STEP_RANGE;
}

/* Each call costs the sequencer a cache miss. */
static inline void novara_internal_read_decision(struct novara_lane *lane) {
  char *control = lane->control.address;
  for (;;) {
    int64_t base_nanos = (int64_t)novara_internal_load(control, 768);
    uint64_t word = novara_internal_load(control, 8192);
    lane->seat = word & 3;
    lane->epoch = INT32_MAX;
    if (lane->seat != NOVARA_INTERNAL_NO_SEAT) {
      char *seat = control + 1024 + 256 * lane->seat;
      lane->epoch = novara_internal_load(seat, 0);
      uint64_t base_step = novara_internal_load(seat, 8);
      word = novara_internal_load(control, 8192);
      if ((word & 3) != lane->seat || novara_internal_load(seat, 8) != base_step ||
          novara_internal_load(seat, 0) != lane->epoch) {
        continue;
      }
      lane->committed_step = novara_internal_extend_step(word, base_step);
    }
    lane->cutoff_nanos = novara_internal_extend_cutoff(word, base_nanos);
    return;
  }
}

static inline void novara_internal_poll_notification(struct novara_lane *lane) {
  char *control = lane->control.address;
  uint64_t word = novara_internal_load(control, 4096);
  int64_t cutoff_nanos =
      novara_internal_extend_cutoff(word, lane->cutoff_nanos - NOVARA_INTERNAL_STEP_RANGE);
  if (cutoff_nanos <= lane->cutoff_nanos) return;
  if (cutoff_nanos - lane->cutoff_nanos < NOVARA_INTERNAL_STEP_RANGE &&
      (int64_t)novara_internal_load(control, 768) <= cutoff_nanos && (word & 3) == lane->seat &&
      (lane->seat == NOVARA_INTERNAL_NO_SEAT ||
       novara_internal_load(control, 1024 + 256 * lane->seat) == lane->epoch)) {
    lane->cutoff_nanos = cutoff_nanos;
    lane->committed_step = novara_internal_extend_step(word, lane->committed_step);
  } else {
    novara_internal_read_decision(lane);
  }
}

static inline char *novara_internal_get_event_ring(const struct novara_lane *lane, uint64_t seat) {
  return lane->events.address + 1152 + seat * (128 + 32 * lane->event_capacity);
}

static inline char *novara_internal_get_finality_record(const struct novara_lane *lane,
                                                        uint64_t seat) {
  return lane->finality.address + 128 + seat * (256 + 16 * lane->epoch_capacity);
}

static inline struct novara_internal_finality novara_internal_read_finality(
    const struct novara_lane *lane) {
  struct novara_internal_finality finality = {0};
  for (uint64_t seat = 0; seat < lane->seat_count; seat++) {
    char *record = novara_internal_get_finality_record(lane, seat);
    finality.has_been_current |= novara_internal_load(record, 136) != 0;
    uint64_t step = novara_internal_load(record, 0);
    uint64_t epoch_count = novara_internal_load(record, 8);
    if (step > finality.step) finality.step = step;
    if (epoch_count > finality.epoch_count) {
      finality.epoch_count = epoch_count;
      finality.seat = seat;
    }
  }
  return finality;
}

static inline enum novara_status novara_internal_attach(struct novara_lane *lane,
                                                        const char *directory, uint16_t firm) {
  if (!novara_internal_map_file(&lane->control, directory, NULL, "control", O_RDONLY) ||
      !novara_internal_map_file(&lane->finality, directory, NULL, "finality", O_RDONLY)) {
    return NOVARA_SYSTEM_ERROR;
  }
  char *control = lane->control.address, *finality = lane->finality.address;
  if (novara_internal_load(control, 0) != ((uint64_t)NOVARA_LANE_FORMAT_VERSION << 32 | 0x4C54434E) ||
      novara_internal_load(finality, 0) != UINT64_C(0x544E564541564F4E) ||
      novara_internal_load(finality, 8) != 2) {
    return NOVARA_OTHER_FORMAT;
  }
  lane->index = firm % novara_internal_load(control, 24);
  lane->seat_count = novara_internal_load(control, 48);
  lane->bound_nanos = (int64_t)novara_internal_load(control, 56);
  lane->ring_capacity = novara_internal_load(control, 72);
  while (INT64_C(64) << lane->stamp_shift <= lane->bound_nanos) lane->stamp_shift++;
  lane->event_capacity = novara_internal_load(finality, 32);
  lane->epoch_capacity = novara_internal_load(finality, 40);

  lane->finality_descriptor = novara_internal_open_file(directory, NULL, "finality", O_RDONLY);
  lane->lock_descriptor = novara_internal_open_file(directory, lane, "lock", O_RDWR | O_CREAT);
  if (lane->finality_descriptor < 0 || lane->lock_descriptor < 0) return NOVARA_SYSTEM_ERROR;
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(lane->lock_descriptor, F_SETLK, &lock) != 0) return NOVARA_LANE_IN_USE;
  static const char *const MARKERS[] = {"detached-0", "detached-1", "detached-2"};
  for (uint64_t seat = 0; seat < lane->seat_count; seat++) {
    int descriptor = novara_internal_open_file(directory, lane, MARKERS[seat], O_RDONLY);
    if (descriptor >= 0) {
      close(descriptor);
      return NOVARA_LANE_DETACHED;
    }
  }
  lane->open_requests = calloc(lane->ring_capacity, sizeof *lane->open_requests);
  if (!lane->open_requests ||
      !novara_internal_map_file(&lane->requests, directory, lane, "requests", O_RDWR) ||
      !novara_internal_map_file(&lane->events, directory, lane, "events", O_RDWR)) {
    return NOVARA_SYSTEM_ERROR;
  }
  if (lane->requests.size != 4096 + 64 * lane->seat_count * lane->ring_capacity) {
    return NOVARA_DAMAGED;
  }
  lane->tail_word = novara_internal_load(lane->requests.address, 64 * lane->index);
  lane->published_end = lane->delivered_end = lane->tail_word & NOVARA_INTERNAL_TAG_MASK;
  struct novara_internal_finality final_position = novara_internal_read_finality(lane);
  if (final_position.has_been_current) lane->position.step = final_position.step + 1;
  novara_internal_read_decision(lane);
  return NOVARA_OK;
}

static inline void novara_close(struct novara_lane *lane) {
  struct novara_internal_mapping mappings[] = {lane->control, lane->requests, lane->finality,
                                               lane->events};
  for (size_t index = 0; index < sizeof mappings / sizeof *mappings; index++) {
    if (mappings[index].address) munmap(mappings[index].address, mappings[index].size);
  }
  if (lane->finality_descriptor >= 0) close(lane->finality_descriptor);
  if (lane->lock_descriptor >= 0) close(lane->lock_descriptor);
  free(lane->open_requests);
  *lane = (struct novara_lane){.finality_descriptor = -1, .lock_descriptor = -1};
}

/* Opens the lane of `firm`. A process must not open one lane twice. */
static inline enum novara_status novara_open(struct novara_lane *lane, const char *directory,
                                             uint16_t firm) {
  *lane = (struct novara_lane){.finality_descriptor = -1, .lock_descriptor = -1};
  enum novara_status status = novara_internal_attach(lane, directory, firm);
  if (status != NOVARA_OK) novara_close(lane);
  return status;
}

/* It makes a system call only if no heartbeat of a sequencer is within 100 finality bounds. */
static inline bool novara_internal_is_directory_replaced(const struct novara_lane *lane) {
  int64_t timeout_nanos = 100 * (int64_t)novara_internal_load(lane->control.address, 64);
  int64_t now_nanos = novara_read_clock();
  for (uint64_t seat = 0; seat < lane->seat_count; seat++) {
    int64_t heartbeat_nanos =
        (int64_t)novara_internal_load(novara_internal_get_finality_record(lane, seat), 128);
    /* The heartbeat of an earlier boot can be in the future. */
    if (heartbeat_nanos != 0 && llabs(now_nanos - heartbeat_nanos) <= timeout_nanos) return false;
  }
  struct stat status;
  return fstat(lane->finality_descriptor, &status) == 0 && status.st_nlink == 0;
}

/* Shows the sequencers that the lane waits for a responder. Returns `status` if one can come. */
static inline enum novara_status novara_internal_report_send_attempt(struct novara_lane *lane,
                                                                     enum novara_status status) {
  novara_internal_store(lane->events.address, 40, (uint64_t)novara_read_clock());
  return novara_internal_is_directory_replaced(lane) ? NOVARA_DIRECTORY_REPLACED : status;
}

/*
 * Enqueues `request`, or returns NOVARA_RING_FULL, NOVARA_CLOSED_INTERVAL or
 * NOVARA_DIRECTORY_REPLACED.
 */
static inline enum novara_status novara_offer(struct novara_lane *lane,
                                              const struct novara_request *request) {
  uint64_t sequence = lane->published_end;
  if (sequence - lane->delivered_end == lane->ring_capacity) return NOVARA_RING_FULL;
  int64_t now_nanos = novara_read_clock();
  novara_internal_poll_notification(lane);
  uint64_t interval = novara_internal_load(lane->control.address, 512);
  if (((uint64_t)now_nanos - (interval >> 20)) << 20 >> 20 < (interval & 0xFFFFF) ||
      now_nanos - lane->cutoff_nanos > lane->bound_nanos * 5 / 4) {
    return novara_internal_report_send_attempt(lane, NOVARA_CLOSED_INTERVAL);
  }

  uint64_t slot_index = lane->seat == NOVARA_INTERNAL_NO_SEAT ? 0 : lane->seat;
  for (uint64_t bit = 1; bit < lane->ring_capacity; bit *= 2) {
    slot_index = 2 * slot_index + ((sequence & bit) != 0);
  }
  char *slot = lane->requests.address + 4096 + 64 * slot_index;
  char *tail = lane->requests.address + 64 * lane->index;
  uint64_t words[] = {
      request->firm | (request->type & 15u) << 16 | (request->flags & 15u) << 20 | sequence << 40,
      request->client_order_id, request->target_order_id,
      (uint32_t)request->price | (uint64_t)(uint32_t)request->quantity << 32};
  static const uint64_t weights[] = {0x6A09E667, 0x5DB3D743, 0x478DDE6F, 0x54A9FEA7};
  uint64_t sum = 0;
  for (uint64_t index = 0; index < 4; index++) {
    novara_internal_store(slot, 8 * index, words[index]);
    sum += words[index] * weights[index];
  }
  novara_internal_store(slot, 40, sequence << 40 | 0x80);
  uint64_t is_cancel = request->type == NOVARA_CANCEL || request->type == NOVARA_REDUCE ||
                       request->type == NOVARA_MASS_CANCEL;
  lane->cancel_flags &= ~(UINT64_C(1) << sequence % 64);
  lane->cancel_flags |= is_cancel << sequence % 64;
  novara_internal_store(tail, 8, lane->cancel_flags);

  /* The cache misses of the stores above precede the timestamp. */
  atomic_thread_fence(memory_order_seq_cst);
  uint64_t timestamp = (uint64_t)novara_read_clock();
  novara_internal_store(slot, 32, timestamp);
  novara_internal_store(slot, 48, (sum + 2 * timestamp) >> 1 | UINT64_C(1) << 63);
  lane->tail_word = (timestamp >> lane->stamp_shift & 0x7F) << 56 |
                    (lane->tail_word >> 8 & ~NOVARA_INTERNAL_TAG_MASK) |
                    ((sequence + 1) & NOVARA_INTERNAL_TAG_MASK);
  novara_internal_store(tail, 0, lane->tail_word);
  lane->open_requests[sequence & (lane->ring_capacity - 1)] =
      (struct novara_internal_open_request){slot, (int64_t)timestamp, request->client_order_id};
  lane->published_end++;
  return NOVARA_OK;
}

static inline bool novara_internal_is_result_code(uint64_t code) {
  return (code >= NOVARA_ACCEPTED && code <= NOVARA_PENDING) ||
         (code >= NOVARA_FIRST_REJECTION && code <= 24);
}

/* A wrong checksum gives a step that is far above every seat's base step. */
static inline bool novara_internal_is_possible_step(const struct novara_lane *lane, uint64_t step) {
  for (uint64_t seat = 0; seat < lane->seat_count; seat++) {
    uint64_t base_step = novara_internal_load(lane->control.address, 1032 + 256 * seat);
    if (step < base_step + (UINT64_C(1) << 36)) return true;
  }
  return false;
}

/*
 * Delivers the first response of the oldest open request, or returns NOVARA_NOT_READY. After
 * NOVARA_DAMAGED or NOVARA_DIRECTORY_REPLACED the responses are unknown, and the lane can only be
 * closed.
 */
static inline enum novara_status novara_poll_response(struct novara_lane *lane,
                                                      struct novara_response *response) {
  uint64_t sequence = lane->delivered_end;
  if (sequence == lane->published_end) return NOVARA_NOT_READY;
  struct novara_internal_open_request *request =
      &lane->open_requests[sequence & (lane->ring_capacity - 1)];
  if (request->timestamp > lane->cutoff_nanos) novara_internal_poll_notification(lane);
  bool is_late = request->timestamp > lane->cutoff_nanos &&
                 novara_read_clock() - request->timestamp > lane->bound_nanos;
  if (is_late) novara_internal_read_decision(lane);
  if (request->timestamp > lane->cutoff_nanos) {
    return is_late ? novara_internal_report_send_attempt(lane, NOVARA_NOT_READY) : NOVARA_NOT_READY;
  }

  uint64_t word = novara_internal_load(request->slot, 40);
  uint64_t detail = novara_internal_load(request->slot, 56);
  uint64_t step_word = novara_internal_load(request->slot, 48);
  uint64_t sum = novara_internal_mix(novara_internal_mix(0, word), detail);
  sum = novara_internal_mix(sum, step_word & UINT64_C(0xFFFFFFFFFF));
  uint64_t step = step_word ^ (UINT64_C(1) << 62 | sum >> 42 << 40);
  uint64_t code = word & 0x7F, epoch = word >> 8 & 0xFFFFFFFF;
  uint64_t tag_difference = ((word >> 40) - sequence) & NOVARA_INTERNAL_TAG_MASK;
  bool is_committed = code != NOVARA_BUSY && tag_difference == 0 &&
                      (epoch == lane->epoch ? step <= lane->committed_step : epoch < lane->epoch);
  /* A deposed sequencer of seat 0 can answer there while no seat is active, and then loses. */
  bool is_of_deposed_seat = is_committed && epoch != 0 && epoch < lane->delivered_epoch &&
                            novara_internal_is_possible_step(lane, step);
  if (is_committed && !is_of_deposed_seat) {
    bool is_in_order = epoch == lane->delivered_epoch ? step > lane->delivered_step
                                                      : epoch > lane->delivered_epoch;
    if (!novara_internal_is_result_code(code) || !is_in_order ||
        !novara_internal_is_possible_step(lane, step)) {
      return NOVARA_DAMAGED;
    }
    lane->delivered_epoch = epoch;
    lane->delivered_step = step;
    *response = (struct novara_response){request->client_order_id, code, epoch, step, detail};
  } else {
    /* A round that lost, also one of an earlier lap, leaves a response that is not committed. */
    bool is_of_lost_round =
        novara_internal_is_result_code(code) && epoch <= lane->epoch &&
        (tag_difference == 0 ? is_of_deposed_seat ||
                                   step - lane->committed_step < NOVARA_INTERNAL_STEP_RANGE
                             : step >> 63 || novara_internal_is_possible_step(lane, step));
    bool is_unanswered =
        ((word << 24 >> 24 == 0x80 || is_of_lost_round) &&
         (tag_difference & (lane->ring_capacity - 1)) == 0) ||
        novara_internal_load(request->slot, 40) != word;
    if (!is_unanswered || step_word == 0 ||
        novara_internal_load(request->slot, 32) != (uint64_t)request->timestamp) {
      return NOVARA_DAMAGED;
    }
    *response = (struct novara_response){.client_order_id = request->client_order_id};
  }
  lane->delivered_end++;
  return NOVARA_OK;
}

/* Reads an epoch word and a first step. The file grows, so its end may not be mapped. */
static inline bool novara_internal_read_epoch(const struct novara_lane *lane, uint64_t seat,
                                              uint64_t index, uint64_t entry[2]) {
  uint64_t extent_bytes = 16 * lane->epoch_capacity, part = index / lane->epoch_capacity;
  uint64_t offset = part == 0 ? 128 + seat * (256 + extent_bytes) + 256
                              : 128 + lane->seat_count * (256 + part * extent_bytes) +
                                    seat * extent_bytes;
  offset += 16 * (index % lane->epoch_capacity);
  return pread(lane->finality_descriptor, entry, 16, (off_t)offset) == 16;
}

/* Finds whether the result or event of `epoch` and `step` is final or revoked. It reads a file. */
static inline enum novara_status novara_read_outcome(const struct novara_lane *lane, uint64_t epoch,
                                                     uint64_t step, enum novara_outcome *outcome) {
  *outcome = NOVARA_OPEN;
  for (uint64_t seat = 0; seat < lane->seat_count && *outcome == NOVARA_OPEN; seat++) {
    char *record = novara_internal_get_finality_record(lane, seat);
    uint64_t final_step = novara_internal_load(record, 0);
    uint64_t epoch_count = novara_internal_load(record, 8);
    bool is_in_history = false;
    for (uint64_t index = 0; index < epoch_count; index++) {
      uint64_t entry[2];
      if (!novara_internal_read_epoch(lane, seat, index, entry)) return NOVARA_SYSTEM_ERROR;
      if ((uint32_t)entry[0] > epoch) {
        *outcome = is_in_history && step < entry[1] ? NOVARA_FINAL : NOVARA_REVOKED;
        return NOVARA_OK;
      }
      is_in_history = (uint32_t)entry[0] == epoch;
    }
    if (is_in_history && step <= final_step) *outcome = NOVARA_FINAL;
  }
  return *outcome == NOVARA_OPEN && novara_internal_is_directory_replaced(lane)
             ? NOVARA_DIRECTORY_REPLACED
             : NOVARA_OK;
}

static inline char *novara_internal_get_event_entry(const struct novara_lane *lane, uint64_t seat,
                                                    uint64_t index) {
  return novara_internal_get_event_ring(lane, seat) + 128 + 32 * (index % lane->event_capacity);
}

static inline uint64_t novara_internal_read_entry_epoch(const struct novara_lane *lane,
                                                        uint64_t seat, uint64_t index) {
  return novara_internal_load(novara_internal_get_event_entry(lane, seat, index), 0) >> 32;
}

static inline uint64_t novara_internal_read_oldest_index(const struct novara_lane *lane,
                                                         uint64_t seat, uint64_t tail) {
  uint64_t retained_count = lane->event_capacity / 8 * 7;
  uint64_t lap_index = tail > retained_count ? tail - retained_count : 0;
  uint64_t damage_index = novara_internal_load(novara_internal_get_event_ring(lane, seat), 8);
  return lap_index > damage_index ? lap_index : damage_index;
}

/* Validates the earlier loads of entry `index`. The writer laps a ring before it clears the bit. */
static inline bool novara_internal_is_retained(const struct novara_lane *lane, uint64_t seat,
                                               uint64_t index) {
  if (novara_internal_load(novara_internal_get_finality_record(lane, seat), 24) >> lane->index & 1) {
    return false;
  }
  uint64_t tail = novara_internal_load(novara_internal_get_event_ring(lane, seat), 0);
  return index <= tail && index >= novara_internal_read_oldest_index(lane, seat, tail);
}

/* Finds the position in a ring. An earlier entry of its epoch proves that no event is missing. */
static inline bool novara_internal_attach_ring(struct novara_lane *lane) {
  struct novara_internal_event_position *position = &lane->position;
  for (uint64_t seat = 0; seat < lane->seat_count && !position->is_attached; seat++) {
    uint64_t high = novara_internal_load(novara_internal_get_event_ring(lane, seat), 0);
    uint64_t oldest = novara_internal_read_oldest_index(lane, seat, high), low = oldest;
    while (low < high) {
      uint64_t middle = low + (high - low) / 2;
      uint64_t epoch = novara_internal_read_entry_epoch(lane, seat, middle);
      uint64_t step = novara_internal_load(novara_internal_get_event_entry(lane, seat, middle), 8);
      if (epoch == position->epoch ? step < position->step : epoch < position->epoch) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    position->is_attached =
        low > oldest && novara_internal_read_entry_epoch(lane, seat, low - 1) == position->epoch &&
        novara_internal_is_retained(lane, seat, low - 1);
    position->seat = seat;
    position->cursor = low + position->index_in_step;
    position->barrier_tail = position->barrier_end = 0;
  }
  return position->is_attached;
}

/*
 * Returns the first step of a lane that was opened before any sequencer of its host had the venue's
 * position. The rings then had no older entries, so their start markers bound that step.
 */
static inline uint64_t novara_internal_find_start_step(const struct novara_lane *lane,
                                                       uint64_t final_step) {
  uint64_t last_step = final_step;
  for (uint64_t seat = 0; seat < lane->seat_count; seat++) {
    if (novara_internal_load(novara_internal_get_event_ring(lane, seat), 0) == 0) continue;
    uint64_t marker_step = novara_internal_load(novara_internal_get_event_entry(lane, seat, 0), 8);
    if (!novara_internal_is_retained(lane, seat, 0)) marker_step = 0;
    if (marker_step < last_step) last_step = marker_step;
  }
  return last_step + 1;
}

/* Gives the position its epoch and that epoch's end, as far as the final history has them. */
static inline enum novara_status novara_internal_follow_history(
    struct novara_lane *lane, struct novara_internal_finality finality) {
  struct novara_internal_event_position *position = &lane->position;
  uint64_t entry[2];
  if (position->step == 0) {
    if (!finality.has_been_current) return NOVARA_NOT_READY;
    position->step = novara_internal_find_start_step(lane, finality.step);
  }
  if (position->epoch == 0) {
    if (finality.epoch_count == 0 || position->step > finality.step + 1) return NOVARA_NOT_READY;
    position->history_index = finality.epoch_count;
    do {
      if (!novara_internal_read_epoch(lane, finality.seat, --position->history_index, entry)) {
        return NOVARA_SYSTEM_ERROR;
      }
    } while (position->history_index > 0 && entry[1] > position->step);
    position->epoch = (uint32_t)entry[0];
  }
  if (position->next_epoch == 0 && position->history_index + 1 < finality.epoch_count) {
    if (!novara_internal_read_epoch(lane, finality.seat, position->history_index + 1, entry)) {
      return NOVARA_SYSTEM_ERROR;
    }
    position->next_epoch = (uint32_t)entry[0];
    position->next_first_step = entry[1];
  }
  return NOVARA_OK;
}

/*
 * Copies the entry at the position, and returns false after a lap or damage. If there is no entry,
 * the epoch of `event` is 0.
 */
static inline bool novara_internal_peek_event(struct novara_lane *lane, struct novara_event *event) {
  struct novara_internal_event_position *position = &lane->position;
  uint64_t seat = position->seat, cursor = position->cursor;
  bool is_valid = true;
  *event = (struct novara_event){0};
  if (cursor < novara_internal_load(novara_internal_get_event_ring(lane, seat), 0)) {
    char *entry = novara_internal_get_event_entry(lane, seat, cursor);
    uint64_t header = novara_internal_load(entry, 0), terms = novara_internal_load(entry, 24);
    *event = (struct novara_event){.firm = (uint16_t)header,
                                   .kind = header >> 16 & 15,
                                   .epoch = header >> 32,
                                   .step = novara_internal_load(entry, 8),
                                   .order_id = novara_internal_load(entry, 16),
                                   .price = (int32_t)terms,
                                   .quantity = (int32_t)(terms >> 32),
                                   .side = header >> 20 & 1};
    /* A sequencer that starts on a zeroed tail overwrites the earlier epoch from index 0 on. */
    is_valid = event->epoch == position->epoch
                   ? event->step >= position->step && event->kind >= NOVARA_MAKER_FILL &&
                         event->kind <= NOVARA_COMPLETE
                   : event->epoch > position->epoch &&
                         novara_internal_read_entry_epoch(lane, seat, cursor - 1) == position->epoch;
  }
  position->is_attached = is_valid && novara_internal_is_retained(lane, seat, cursor);
  return position->is_attached;
}

/* Returns whether each request that can have been applied up to `event` has had its response. */
static inline bool novara_internal_is_event_due(struct novara_lane *lane,
                                                const struct novara_event *event) {
  struct novara_internal_event_position *position = &lane->position;
  /* A lane's applied requests keep their order. */
  if (lane->delivered_end == lane->published_end ||
      (event->epoch == lane->delivered_epoch ? event->step <= lane->delivered_step
                                             : event->epoch < lane->delivered_epoch)) {
    return true;
  }
  if (position->cursor >= position->barrier_tail) {
    position->barrier_tail =
        novara_internal_load(novara_internal_get_event_ring(lane, position->seat), 0);
    position->barrier_end = lane->published_end;
  }
  return lane->delivered_end >= position->barrier_end;
}

static inline void novara_internal_advance_position(struct novara_lane *lane, uint64_t step) {
  if (step > lane->position.step) {
    lane->position.step = step;
    lane->position.index_in_step = 0;
  }
}

static inline enum novara_status novara_internal_read_event(struct novara_lane *lane,
                                                            struct novara_event *event) {
  struct novara_internal_event_position *position = &lane->position;
  /* A step's events are published before it is final, so this precedes the loads of a tail. */
  struct novara_internal_finality finality = novara_internal_read_finality(lane);
  for (;;) {
    enum novara_status status = novara_internal_follow_history(lane, finality);
    if (status != NOVARA_OK) return status;
    bool has_epoch_ended = position->next_epoch != 0;
    uint64_t final_step = has_epoch_ended ? position->next_first_step - 1 : finality.step;
    if (has_epoch_ended && position->step > final_step) {
      *position = (struct novara_internal_event_position){
          .epoch = position->next_epoch,
          .step = position->next_first_step,
          .history_index = position->history_index + 1};
      continue;
    }
    if (!(position->is_attached && novara_internal_peek_event(lane, event)) &&
        !(novara_internal_attach_ring(lane) && novara_internal_peek_event(lane, event))) {
      return position->step <= final_step ? NOVARA_EVENTS_LOST : NOVARA_NOT_READY;
    }
    if (event->epoch == position->epoch && (!has_epoch_ended || event->step <= final_step)) {
      if (!novara_internal_is_event_due(lane, event)) return NOVARA_NOT_READY;
      novara_internal_advance_position(lane, event->step);
      position->index_in_step++;
      position->cursor++;
      return NOVARA_OK;
    }
    novara_internal_advance_position(lane, final_step + 1);
    if (!has_epoch_ended) return NOVARA_NOT_READY;
  }
}

/*
 * Delivers the lane's next event, or returns NOVARA_NOT_READY. The events begin after the step that
 * was final at novara_open, and are in the order of their epochs and steps. Each follows the first
 * responses of the earlier requests, so poll those too. Once a result of the lane is final, all
 * events up to its step precede NOVARA_NOT_READY.
 *
 * It returns NOVARA_EVENTS_LOST while no ring holds the events of the next final step: another host
 * has served that step, or the ring was lapped or damaged. Then read the feed from
 * novara_get_event_step on, and continue with novara_set_event_step. The same applies to the
 * reopened lane after NOVARA_DIRECTORY_REPLACED.
 */
static inline enum novara_status novara_poll_event(struct novara_lane *lane,
                                                   struct novara_event *event) {
  enum novara_status status = novara_internal_read_event(lane, event);
  return status == NOVARA_NOT_READY && novara_internal_is_directory_replaced(lane)
             ? NOVARA_DIRECTORY_REPLACED
             : status;
}

/*
 * Returns the step of the next event, or 0 if it is not known yet. All events of earlier steps have
 * been delivered, and some of that step may have been. If a delivered event is not final, a failover
 * can move it back.
 */
static inline uint64_t novara_get_event_step(const struct novara_lane *lane) {
  return lane->position.step;
}

/* Makes novara_poll_event continue with the first event from `step` on, once step - 1 is final. */
static inline void novara_set_event_step(struct novara_lane *lane, uint64_t step) {
  lane->position = (struct novara_internal_event_position){.step = step};
}

#endif
