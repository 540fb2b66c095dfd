/*
 * Sends one limit order, and prints its first response, its events and its outcome.
 *
 *   cc -std=c11 -O2 -o order order.c
 *   ./order LANE_DIRECTORY FIRM ID buy|sell PRICE QUANTITY
 */
#define _POSIX_C_SOURCE 200809L

#include <inttypes.h>
#include <sched.h>
#include <string.h>

#include "novara_lane.h"

#define TIMEOUT_NANOS INT64_C(30000000000)

static int64_t deadline_nanos;

static _Noreturn void exit_with_error(const char *message, const char *subject) {
  fprintf(stderr, "order: %s %s\n", message, subject);
  exit(2);
}

/* Returns true if the call that returned `status` should be repeated, and exits on an error. */
static bool check_retry(enum novara_status status) {
  if (status == NOVARA_OK) return false;
  if (status != NOVARA_NOT_READY && status != NOVARA_CLOSED_INTERVAL) {
    exit_with_error("error:", novara_describe_status(status));
  }
  if (novara_read_clock() > deadline_nanos) {
    exit_with_error("timeout:", novara_describe_status(status));
  }
  sched_yield();
  return true;
}

static uint64_t parse_number(const char *text, uint64_t maximum) {
  char *end;
  uint64_t value = strtoull(text, &end, 10);
  if (end == text || *end != '\0' || value > maximum) exit_with_error("invalid number", text);
  return value;
}

/* Repeats the request while its response is BUSY. */
static struct novara_response send_request(struct novara_lane *lane,
                                           const struct novara_request *request) {
  struct novara_response response;
  do {
    while (check_retry(novara_offer(lane, request))) continue;
    while (check_retry(novara_poll_response(lane, &response))) continue;
  } while (check_retry(response.code == NOVARA_BUSY ? NOVARA_CLOSED_INTERVAL : NOVARA_OK));
  return response;
}

static void print_events(struct novara_lane *lane, const struct novara_response *response) {
  static const char *const KIND_NAMES[] = {"", "MAKER_FILL", "TAKER_FILL", "CANCEL", "COMPLETE"};
  struct novara_event event;
  /* Another host may have served the steps before and after the order's. */
  novara_set_event_step(lane, response->step);
  for (;;) {
    enum novara_status status = novara_poll_event(lane, &event);
    if (novara_get_event_step(lane) > response->step) return;
    if (!check_retry(status)) {
      printf("%s id=%" PRIu64 " price=%" PRId32 " quantity=%" PRId32 "\n", KIND_NAMES[event.kind],
             event.order_id, event.price, event.quantity);
    }
  }
}

int main(int argument_count, char **arguments) {
  if (argument_count != 7 || (strcmp(arguments[4], "buy") && strcmp(arguments[4], "sell"))) {
    exit_with_error("usage:", "order LANE_DIRECTORY FIRM ID buy|sell PRICE QUANTITY");
  }
  struct novara_request request = {
      .firm = (uint16_t)parse_number(arguments[2], UINT16_MAX),
      .type = NOVARA_LIMIT,
      .flags = strcmp(arguments[4], "sell") == 0 ? NOVARA_SELL : NOVARA_BUY,
      .client_order_id = parse_number(arguments[3], INT64_MAX),
      .price = (int32_t)parse_number(arguments[5], INT32_MAX),
      .quantity = (int32_t)parse_number(arguments[6], INT32_MAX)};
  struct novara_lane lane;
  check_retry(novara_open(&lane, arguments[1], request.firm));
  deadline_nanos = novara_read_clock() + TIMEOUT_NANOS;

  struct novara_response response = send_request(&lane, &request);
  if (response.code >= NOVARA_FIRST_REJECTION) {
    printf("REJECTED code=%" PRIu64 "\n", response.code);
  } else {
    printf("%s traded=%" PRIu64 "\n", response.code == NOVARA_FILLED ? "FILLED" : "ACCEPTED",
           response.detail & 0xFFFFFFFF);
  }
  enum novara_outcome outcome;
  do {
    check_retry(novara_read_outcome(&lane, response.epoch, response.step, &outcome));
  } while (check_retry(outcome == NOVARA_OPEN ? NOVARA_NOT_READY : NOVARA_OK));
  if (outcome == NOVARA_FINAL) print_events(&lane, &response);
  puts(outcome == NOVARA_FINAL ? "FINAL" : "REVOKED");
  novara_close(&lane);
  return outcome == NOVARA_FINAL && response.code < NOVARA_FIRST_REJECTION ? 0 : 1;
}
