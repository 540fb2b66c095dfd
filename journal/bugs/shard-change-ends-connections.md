# The handover that changed the shards canceled a polling client's orders

- **Found by:** an independent model tester of the [fix for added lanes](added-network-lane-moves-shards.md), which had caused it.
- **Symptom:** A client whose timeout was below three round trips lost its orders, and a waiting second client got another firm.
- **Cause:** Every gateway logged out the connections of a moved lane, so no heartbeat arrived until a new handshake had ended. That also ended the reservation, which only the former shard's thread had.
- **Fix:** The gateway passes the open connection to the other shard's thread, and its reservation stays on the former link. A sequencer's threads share the reservations that arrive at another shard than the firm's, which covers FIX sessions too.
- **Cost:** One more load for each bind.
- **Test:** `SessionBinderTest`, and `BinarySimulationTest.aSessionThatMovesToAnotherThreadEndsItsReservationOnTheFormerOne`. Only the reproduction covers the move between two selectors.
