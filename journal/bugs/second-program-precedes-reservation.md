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
- **Still open:** A connection that closes ends its reservation, also at a gateway's SIGTERM, and so does a cancel on disconnect. The other gateway would have to reserve the firm, but a heartbeat names no client. That was not tried.
- **Test:** `NetworkRegistrationTest.clientKeepsItsFirmWhileItMovesFromAFailedGateway`.
