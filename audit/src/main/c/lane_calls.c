/*
 * Exports the calls of novara_lane.h to CLane.java. Each takes a lane and an array of words, which
 * holds its arguments and receives its results, and returns a novara_status.
 */
#define _POSIX_C_SOURCE 200809L

#include "novara_lane.h"

int get_lane_size(struct novara_lane *lane, uint64_t *words) {
  words[0] = sizeof *lane;
  return NOVARA_OK;
}

/* The firm and the first step of the events, followed by the directory's path. */
int open_lane(struct novara_lane *lane, uint64_t *words) {
  enum novara_status status = novara_open(lane, (const char *)&words[2], (uint16_t)words[0]);
  if (status == NOVARA_OK) novara_set_event_step(lane, words[1]);
  return status;
}

int close_lane(struct novara_lane *lane, uint64_t *words) {
  novara_close(lane);
  return NOVARA_OK;
}

int offer_request(struct novara_lane *lane, uint64_t *words) {
  return novara_offer(lane, &(struct novara_request){.firm = (uint16_t)words[0],
                                                     .type = (uint8_t)words[1],
                                                     .flags = (uint8_t)words[2],
                                                     .client_order_id = words[3],
                                                     .target_order_id = words[4],
                                                     .price = (int32_t)words[5],
                                                     .quantity = (int32_t)words[6]});
}

int poll_response(struct novara_lane *lane, uint64_t *words) {
  struct novara_response response = {0};
  enum novara_status status = novara_poll_response(lane, &response);
  words[0] = response.epoch;
  words[1] = response.step;
  words[2] = response.client_order_id;
  words[3] = response.code;
  words[4] = response.detail;
  return status;
}

/* Word 8 is novara_get_event_step after the call. */
int poll_event(struct novara_lane *lane, uint64_t *words) {
  struct novara_event event = {0};
  enum novara_status status = novara_poll_event(lane, &event);
  words[0] = event.epoch;
  words[1] = event.step;
  words[2] = event.order_id;
  words[3] = event.kind;
  words[4] = event.firm;
  words[5] = event.side;
  words[6] = (uint32_t)event.price;
  words[7] = (uint32_t)event.quantity;
  words[8] = novara_get_event_step(lane);
  return status;
}

int read_outcome(struct novara_lane *lane, uint64_t *words) {
  enum novara_outcome outcome;
  enum novara_status status = novara_read_outcome(lane, words[0], words[1], &outcome);
  words[0] = outcome;
  return status;
}
