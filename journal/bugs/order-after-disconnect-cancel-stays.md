# An order that a stalled client offered after its cancel on disconnect was never canceled

**Found by** an independent model tester with a history checker, on 4f839d1.

**How it showed.** A client stalled for twice its timeout, offered an order and was closed. The order rested until the next epoch.

**Cause.** The sequencer requested one cancel for each disconnection and epoch, and went on applying the firm's orders. Its repeat in each later epoch could also hit a later program that was not registered.

**Fix.** The cancel now ends the registration, in a second step with no request between the two. `FirmGate` answers BUSY while a client asks for a registration that the log lacks, and the client's next
poll logs it again. One step with both effects was rejected, because old logs would replay differently. Repeating the cancel was rejected, because it would remove a later session's orders.

**Cost.** One load when a firm takes permits, which is not in the common path of a request. A client that resumes waits for the new registration; see `c-client-busy-for-ever.md`.

**Test.** `DisconnectScenarioTest.orderOfAStalledClientDoesNotOutliveItsCancel` and `cancelOfAnEndedSessionIsNotRepeatedForALaterOne` failed before the fix.
`LaneClientTest.cancelsADisconnectedFirmAgainAfterAFailoverMidway` now expects the step that ends the registration too. The reproduction passes on 696ae86.
