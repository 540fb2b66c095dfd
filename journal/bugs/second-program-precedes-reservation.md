# A second program could get a connected firm before its reservation had arrived

- **Found by:** a model that read the code. An independent model tester showed the case of `EVENTS_LOST` with a mass cancel of 200,000 orders.
- **Symptom:** A waiting second program got the firm if its gateway was the first to reach a restarted sequencer, or if the first program's gateway could not read the log.
- **Cause:** A sequencer took the lack of a reservation for the lack of a client, also before that gateway had reported. A gateway ended the reservation with `NO_REPLICA` and `EVENTS_LOST`, although its client was still connected.
- **Fix:** The fence of a new client waits until each gateway has reported, or its connection has failed. A reservation that arrives meanwhile refuses the bind. A gateway keeps the reservation after every unbind that the client has not caused.
- **Cost:** After a gateway's exit, a client that is new to the firm binds one reconnection later, by default 10 ms. Beside a paused gateway, a restarted sequencer delays such a bind by the leader timeout, by default 100 ms.
- **Still open:** An independent model tester showed that a waiting client wins if the first one's gateway fails. A silent gateway must free its firms, and a heartbeat at another gateway names no client. A grace time for binary clients, or a client id in each heartbeat, was not tried.
- **Test:** `NetworkRegistrationTest.clientKeepsItsFirmIfAnotherGatewayReachesARestartedSequencerFirst` and `ReplayFaultTest.clientKeepsItsReservationWhileItsGatewayCannotReadTheLog`.
