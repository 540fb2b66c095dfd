# The pauses of a client's only gateway added up to its timeout

- **Found by:** a model, during the fix for [unread input](unread-input-counts-as-silence.md). The [fix for a resumed gateway](resumed-gateway-delays-cancel.md) had caused it.
- **Symptom:** A polling client with a timeout of 4 s lost its orders when its only gateway had pauses of 3 s with 40 ms between them. A client that was killed 1.5 s into such a pause was canceled after 3.0 s.
- **Causes:**
  - A message that had waited during a pause counted from the start of that pause, because the gateway did not know when it had arrived.
  - The gateway reported it only in its next report interval.
  - After a long pause the sequencers have closed their links, and a report without a link was lost.
- **Fix:** For two report intervals after a pause, the gateway reads the socket's `tcpi_last_data_recv`, which the kernel records during the pause too. It sends that poll at once, and repeats each firm's last poll on a new link.
  A firm's newest poll now wins over the older input of another connection.
- **Rejected:** A time in each heartbeat. It changes the protocol, needs heartbeats between requests and an estimate of the client's clock, and helps no client of release 0.6.0.
- **Cost:** One system call for each read in those two intervals, and none while a firm's messages are on time. The kernel counts in ticks, so the gateway subtracts 10 ms from the age, and a cancel can be up to 20 ms later.
  The JDK has no accessor for a socket's descriptor, so `SocketInputAge` reads a private field. Without that field, a message counts from the start of the pause.
- **Many sessions:** An independent model tester showed that 300 sessions take longer to read than those two intervals, so 86 of 90 cancels were late by the rest of the pause. The gateway now also reads the arrival time
  whenever a firm's last poll is overdue by two intervals, which a client that has ended remains (`LivenessTrackerTest.inputOfThePauseThatIsReadLongAfterItCountsFromItsArrival`, which failed before).
- **Limit:** A gateway that opens no link between two pauses cannot report, so they count as one.
- **FIX:** An independent model tester showed that this fix had missed FIX sessions. Their report is due ten times a second, so the overdue one fell into those two intervals, and counted from the start of the pause. A session now counts as polling if the kernel
  still has its socket as established. `SocketInputAgeTest` covers that state and `LivenessTrackerTest` its use, but only the run on real processes covers the owner's call.
- **Test:** `NetworkRegistrationTest.clientThatKeepsPollingDuringTwoLongPausesOfItsOnlyGatewayKeepsItsOrders`, which was an expected failure, and `cancelOfAClientThatEndsDuringAPauseOfItsOnlyGatewayFollowsItsLastPoll`. Both still failed without the repeat on a new link.
  `SocketInputAgeTest` covers the system call. On real processes, the polling client now keeps its orders, and the killed one is canceled after 4.5 s.
