# Cancel on disconnect fired at once when the lead returned to a host that the client had left

**Found by** an independent model tester with a history checker, on 4f839d1.

**How it showed.** A client with a timeout of 10 s followed the lead to host B. When B's sequencer was killed, A canceled its orders within milliseconds.

**Cause.** A standby counted silence for every firm that its own session record named, and a closed client's bits stay there.

**Fix.** Every sequencer now counts one silence for each firm, which a poll on any host resets (`polling-client-canceled-by-other-host.md`). It counts nothing while it cannot receive
the other hosts' reports. Not counting on standbys was rejected: each failover would restart the timeout of a dead firm.

**Cost.** A standby that is cut off, and then takes over, cancels later by the time of the cut.

**Test.** `DisconnectScenarioTest.silenceOnAHostThatTheClientLeftDoesNotCount` and `failoverDoesNotRestartTheTimeout` failed before the fix. `standbyDoesNotCountWhileItIsCutOff` guards the new rule. The reproduction passes on 696ae86.
