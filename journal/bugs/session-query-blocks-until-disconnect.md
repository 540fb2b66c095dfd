# A trading session's blocking queries counted as a disconnection

**Found by** the model that wrote the rules of cancel on disconnect, by reading.

**How it showed.** Not seen in a run. `getQueries()` and `openDepthBook()` can block the polling thread for 10 s.

**Cause.** Only `poll` wrote the lane's heartbeat.

**Fix.** Both write it every millisecond while they wait, if the polling thread calls them.

**Test.** `ControlCommandsTest.blockingQueryOfASessionCountsAsAPollOnlyOnItsThread` fails without the heartbeat. There is no script.
