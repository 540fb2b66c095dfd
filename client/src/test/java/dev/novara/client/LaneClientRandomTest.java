package dev.novara.client;

import static dev.novara.client.ScriptedVenue.FIRM_COUNT;
import static dev.novara.client.ScriptedVenue.HOST_COUNT;
import static dev.novara.client.ScriptedVenue.LANE_COUNT;
import static dev.novara.client.ScriptedVenue.SEAT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Seeded failovers, pauses, crashes and moves, with rings small enough to be lapped. */
final class LaneClientRandomTest {
  private static final int SEED_COUNT = Integer.getInteger("novara.clientSeeds", 150);
  private static final int ACTION_COUNT = 3000;

  private long revocationCount;
  private long refillCount;
  private long recoveryCount;

  @Test
  void everyResultAndEventEndsOnceAndMatchesTheLog() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (var venue = new ScriptedVenue(8 << seed % 6)) {
        new Run(venue, seed).execute();
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed + " failed", failure);
      }
    }
    assertThat(List.of(revocationCount, refillCount, recoveryCount))
        .allMatch(count -> count > SEED_COUNT / 10);
  }

  private final class Run {
    private final ScriptedVenue venue;
    private final SplittableRandom random;
    private final List<RecordedClient> clients = new ArrayList<>();
    private final List<ScriptedFeed> feeds = new ArrayList<>();
    private final int[] pauseEnds = new int[LANE_COUNT];
    private final long[] lastIds = new long[FIRM_COUNT];
    private final OrderRequest request = new OrderRequest();

    Run(ScriptedVenue venue, int seed) {
      this.venue = venue;
      random = new SplittableRandom(seed);
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        feeds.add(new ScriptedFeed(venue, lane, () -> random.nextInt(12)));
        var options =
            new LaneClientOptions()
                .setFeed(feeds.getLast())
                .setOpenCapacity(4 << random.nextInt(7));
        clients.add(new RecordedClient(venue, lane, options));
      }
    }

    void execute() {
      for (int action = 0; action < ACTION_COUNT; action++) {
        runVenueAction();
        int lane = random.nextInt(LANE_COUNT);
        if (action >= pauseEnds[lane]) {
          runClientAction(lane, action);
        }
      }
      drainClients();
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        clients.get(lane).verifyAgainstLog();
        revocationCount += clients.get(lane).checker.countRevocations();
        refillCount += feeds.get(lane).getRefillCount();
      }
    }

    private void runVenueAction() {
      int choice = random.nextInt(1000);
      long someStep = random.nextLong(venue.getFinalStep(), venue.log.getLastStep() + 1);
      if (choice < 300) {
        venue.tick();
      } else if (choice < 330) {
        venue.finalizeStep(someStep);
      } else if (choice < 420) {
        venue.publishFinality(random.nextInt(HOST_COUNT), random.nextInt(SEAT_COUNT));
      } else if (choice < 424) {
        int host = random.nextInt(4) == 0 ? random.nextInt(HOST_COUNT) : venue.getActiveHost();
        venue.failOver(host, random.nextInt(SEAT_COUNT), someStep);
      }
    }

    private void runClientAction(int lane, int action) {
      RecordedClient client = clients.get(lane);
      int choice = random.nextInt(1000);
      if (choice < 400) {
        client.offer(createRequest(lane + LANE_COUNT * random.nextInt(FIRM_COUNT / LANE_COUNT)));
      } else if (choice < 975) {
        client.poll(1 + random.nextInt(20));
      } else if (choice < 980) {
        pauseEnds[lane] = action + random.nextInt(300);
      } else if (choice < 985) {
        client.checker.scheduleCrash(random.nextInt(10));
      } else {
        moveClient(client, choice < 997 ? venue.getActiveHost() : random.nextInt(HOST_COUNT));
      }
    }

    private void moveClient(RecordedClient client, int host) {
      if (host != client.getHost()) {
        // A move takes longer than the response bound, after which no old request is applied.
        for (int tick = 0; tick < 12; tick++) {
          venue.tick();
        }
      }
      client.restart(host);
      recoveryCount +=
          client.getClient().getConnectionState() == ConnectionState.RECOVERING ? 1 : 0;
    }

    private OrderRequest createRequest(int firm) {
      long id = ++lastIds[firm];
      Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
      int price = 100 + random.nextInt(8) * (side == Side.BUY ? -1 : 1);
      int choice = random.nextInt(100);
      if (choice < 70) {
        return request.setOrder(firm, id, RequestType.LIMIT, side, price, 1 + random.nextInt(3));
      }
      if (choice < 85) {
        request.setOrder(firm, id, RequestType.MARKET, side, 0, choice < 83 ? 2 : 100);
        return choice < 74 ? request.enableSelfTradePrevention() : request;
      }
      long targetId = Math.max(1, id - random.nextInt(10));
      return choice < 99 ? request.setCancel(firm, id, targetId) : request.setMassCancel(firm, id);
    }

    private void drainClients() {
      for (RecordedClient client : clients) {
        moveClient(client, venue.getActiveHost());
      }
      for (int tick = 0;
          tick < 100 || !clients.stream().allMatch(RecordedClient::isDrained);
          tick++) {
        assertThat(tick).as("ticks until drained").isLessThan(10_000);
        venue.tick();
        venue.finalizeAll();
        clients.forEach(client -> client.poll(20));
      }
    }
  }
}
