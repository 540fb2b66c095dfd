# A second program could get a connected firm before its reservation had arrived

- **Found by:** a model that read the code. An independent model tester showed the case of `EVENTS_LOST` with a mass cancel of 200,000 orders.
- **Symptom:** A waiting second program got the firm if its gateway was the first to reach a restarted sequencer, or if the first program's gateway could not read the log.
- **Cause:** A sequencer took the lack of a reservation for the lack of a client, also before that gateway had reported. A gateway ended the reservation with `NO_REPLICA` and `EVENTS_LOST`, although its client was still connected.
- **Fix:** The fence of a new client waits until each gateway has reported, or its connection has failed. A reservation that arrives meanwhile refuses the bind. A gateway keeps the reservation after every unbind that the client has not caused.
- **Cost:** After a gateway's exit, a client that is new to the firm binds one reconnection later, by default 10 ms. Beside a paused gateway, a restarted sequencer delays such a bind by the leader timeout, by default 100 ms.
- **Test:** `NetworkRegistrationTest.clientKeepsItsFirmIfAnotherGatewayReachesARestartedSequencerFirst` and `ReplayFaultTest.clientKeepsItsReservationWhileItsGatewayCannotReadTheLog`.

## After a gateway's failure

- **Found by:** an independent model tester.
- **Symptom:** The first client's gateway was cut off, paused or killed, and a client that waited at the other gateway got the firm. Its bind ended the first one's cancel on disconnect.
- **Cause:** A silent gateway frees its firms after 25 ms, and a closed link at once. A cut-off gateway tells its client only after 100 ms.
- **Fix:** For the *rebind timeout* after that gateway's last message, the sequencer refuses other binary clients. That is the leader timeout and the time for a challenge, by default 1.1 s. A FIX Logon is not delayed.
- **Cost:** If the first client was lost together with its gateway, its successor binds up to 1.1 s later.
- **Test:** `NetworkRegistrationTest.clientKeepsItsFirmWhileItMovesFromAFailedGateway`.

## After a gateway's stop, or a cancel on disconnect

- **Found by:** a model, during the previous fix.
- **Symptom:** A waiting client got the firm when the first one's gateway got SIGTERM, or when the first one stalled beyond its timeout.
- **Cause:** A stopping gateway ended each reservation as if its client had left. `TIMED_OUT` ended it although the connection was open.
- **Fix:** A stopping gateway leaves its reservations to the close of its links, which starts the rebind timeout. `TIMED_OUT` keeps the reservation.
- **Cost:** If the first client's host is lost, its successor now waits for the idle timeout of 10 s, as it does without cancel on disconnect and as the manual states. It had waited only for the cancel.
- **Test:** `BinarySimulationTest.aGatewayThatStopsEndsNoReservation`, and `aClientKeepsItsReservationDuringAnOutageUntilItCloses` with `TIMED_OUT`. Both failed before the fix. Both cases showed on real processes before it, and not after it.
- **Still open:** A gateway cannot tell a connection that a proxy has closed from one whose client has exited. A rebind timeout after each close would delay each restart of a program by 1.1 s.
  The other gateway would have to reserve the firm, but a heartbeat names no client, so that needs a change of both protocols.

## After an Unbind

- **Found by:** an independent model tester.
- **Symptom:** A client with a round trip of 80 ms left a gateway whose answers had stalled for 0.8 s. A nearer client that waited got the firm, and the first one could not cancel its order.
- **Cause:** The Unbind ended the reservation, one round trip before the client's bind at the next gateway.
- **Fix:** An Unbind keeps the reservation. The client's next bind replaces it, or its close ends it.
- **Cost:** A program that hands the firm over must close its connection, as the manual already stated.
- **Test:** `BinarySimulationTest.aClientThatLeavesASlowGatewayKeepsItsReservationUntilItCloses`, which failed before the fix.

## During an outage

- **Found by:** an independent model tester of the fixes above.
- **Symptom:** The first client's gateway stopped while the cluster had no quorum, or the epoch ended during that client's own next bind. A waiting client then won the race in the new epoch.
- **Cause:** The rebind timeout ran while no bind could succeed. A client's accepted bind also ended that timeout, and through `REPLACED` its old reservation, before it had a new one.
- **Fix:** The timeout starts again with each epoch. Only a new reservation, or another client's bind, ends it early, and `REPLACED` keeps the reservation.
- **Cost:** If no client has bound a firm since its gateway's loss, a new binary client waits for up to 1.1 s after each change of the epoch.
- **Test:** `NetworkRegistrationTest.rebindTimeoutDoesNotRunWithoutAQuorum`, and `aClientKeepsItsReservationDuringAnOutageUntilItCloses` with `REPLACED`. Both failed before the fix.
- **Still open:** A sequencer that starts after the gateway's loss has never had the reservation, and the log names no client. `NetworkRegistrationTest` has that as an expected failure.

## Why a FIX Logon does not wait

A FIX session has a new client id at each gateway, so the sequencer cannot tell its own failover from a second program. A reservation does not say whether its client is a binary one either.
The rebind timeout would therefore refuse each FIX firm for 1.1 s after the loss of its gateway, when its orders may rest unattended. So a Logon gets the firm at once, and the binary client then waits.
`NetworkRegistrationTest.fixLogonGetsTheFirmOfALostGatewayWithinTheRebindTimeout` has this behaviour.

## A replaced connection reserved the firm again

- **Found by:** an independent model tester, in the previous fix.
- **Symptom:** A connection had got `REPLACED`, and stayed open without another bind, which `RemoteClient` never does. After a rolling restart of the sequencers, all other clients got `FIRM_IN_USE` until it closed.
- **Cause:** The gateway repeats each reservation on a new link, and a restarted sequencer does not know the later one that had replaced it.
- **Fix:** The reservation ends 10 s after `REPLACED`. A message that ends it when the later bind is final would be exact, and is an option for the next protocol version.
- **Cost:** A client whose own rebind was cut off by an outage is protected for only those 10 s.
- **Test:** `BinarySimulationTest.theReservationOfAReplacedSessionEndsAlthoughItsConnectionStaysOpen`
