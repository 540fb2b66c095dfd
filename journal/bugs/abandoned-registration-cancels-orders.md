# A closed client's unconfirmed registration was logged at a later failover

**Found by** an independent model tester with a history checker, on 4f839d1.

**How it showed.** A client asked for cancel on disconnect on the standby's host, and was closed unconfirmed. The firm then traded unregistered on the other host. A later failover registered it and canceled its orders.

**Cause.** `DisconnectMonitor` took an unconfirmed request id for a running client, however old. It also took the first heartbeat that it read after its start for a new one. An abandoned request
to disable ended a newer registration in the same way.

**Fix.** Only a heartbeat that changed since the last scan lets a record change the log, and only a complete pass confirms a request. `close` withdraws unconfirmed changes. A request to disable
counts only until it is confirmed.

**Cost.** None.

**Test.** `DisconnectScenarioTest.abandonedRegistrationOnAStandbysHostIsNeverLogged` and `abandonedDisableRequestDoesNotEndANewerRegistration` failed before the fix.
`LaneClientTest.closeWithdrawsAnUnconfirmedRegistration` fails if `close` releases no firm. The reproduction passes on 696ae86.
