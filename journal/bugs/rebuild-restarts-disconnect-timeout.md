# A rebuild of the book started the timeout of cancel on disconnect again

- **Found by:** an independent model tester of the feeds.
- **Symptom:** A leader was cut off for 1 s, rebuilt its book, and led again. A killed client's orders were canceled after 17 s, with a timeout of 12 s.
- **Cause:** A firm without a registration has no silence, and the book had none until its replay reached that step.
- **Fix:** While the book is before a final step that it had already applied, the firms that were registered before count as registered.
- **Cost:** A standby's replication thread reads two more shared words in each duty cycle, and scans all firm numbers during a rebuild.
- **A discarded cancel:** If the discarded steps held the firm's cancel, this sequencer's count had already ended. The count now continues while a firm is unregistered, and starts again only at a new registration step
  (`cancelThatARebuildDiscardsDoesNotRestartTheTimeout`).
- **A snapshot with new steps:** It did not show which firms had a session in them, so every firm's count started again. From protocol version 2 on, a snapshot has each firm's last registration step, which takes 12 bytes
  (`snapshotWithNewStepsOfOtherFirmsDoesNotRestartTheTimeout`).
- **What remains:** A sequencer counts no silence before its start, during its own pause, or while reports cannot reach it. It has no evidence of a silence then, and a guess could cancel early.
- **Where no fix exists:** Take two runs in which all sequencers are down, and host B loses power just before they start on host A. In the first, the client has ended on A long ago. In the second, it has then moved to B, and polled there until the power loss.
  All that survives is equal, but rule 2 demands a cancel in the first, and rule 3 forbids it in the second. The same holds for a lost gateway. A firm can still cancel by itself, but cannot get back its priority, so the timeout starts again.
- **Where one could exist:** With a single lane host, or with all gateways running, the evidence survives. A starting sequencer would have to know that no further host exists, which its cluster file does not prove after `member add`, and would have to take a heartbeat
  for a time, which the lane protocol does not promise. The case of a lane was not built. A sequencer without a quorum does count a network firm's silence while it reaches every gateway.
- **Failed attempt with the gateways' evidence:** On each new link, a gateway stated for how long it had been running, and each firm's last gap of over a timeout. A starting sequencer intersected the gaps of all gateways, and decided the cancel if a timeout remained.
  Both expected failures of `NetworkRegistrationTest` then passed: the restart of all sequencers, and the stall while none is active. But two further scenarios canceled a polling client's orders:
  - The client had polled at a gateway that the restarted sequencers no longer listed. The others showed a whole timeout of silence, and the cancel came at once. Neither the log nor the member list says when a gateway was removed, or a lane became a network lane.
  - A standby started during a silence, and applied that evidence to a later session when it took the lead. Naming the registration in the evidence should fix this one.

  The attempt also needs two new messages, and covers neither a lane nor a paused sequencer. It would trade a cancel that is late by one timeout for one that can be early, so it was not kept.
- **Test:** `DisconnectRebuildTest`, seen to fail before the fix. The reproduction passes.
