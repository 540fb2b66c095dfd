/* Makes one call of novara_lane.h for each line of its input, and prints one line for it. */
#define _POSIX_C_SOURCE 200809L

#include <inttypes.h>
#include <string.h>

#include "novara_lane.h"

int main(int argument_count, char **arguments) {
  struct novara_lane lane;
  if (argument_count != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  puts(novara_describe_status(novara_open(&lane, arguments[1], 0)));
  for (char line[64]; fgets(line, sizeof line, stdin);) {
    struct novara_request request = {.type = NOVARA_LIMIT, .client_order_id = 1};
    struct novara_response response;
    struct novara_event event;
    enum novara_status status = strcmp(line, "offer\n") == 0 ? novara_offer(&lane, &request)
                                : strcmp(line, "event\n") != 0
                                    ? novara_poll_response(&lane, &response)
                                    : novara_poll_event(&lane, &event);
    if (status == NOVARA_OK && strcmp(line, "event\n") == 0) {
      printf("%" PRIu64 ":%" PRIu64 "\n", event.epoch, event.step);
    } else if (status == NOVARA_OK && strcmp(line, "epoch\n") == 0) {
      printf("%" PRIu64 "\n", response.epoch);
    } else {
      puts(novara_describe_status(status));
    }
  }
  return 0;
}
