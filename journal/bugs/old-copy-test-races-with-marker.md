# A test of an old copy raced with the idle lane's first marker

- **Found by:** one run of `GatewayRestartTest.aRefusedOldCopyDoesNotBlockTheLatestStore`, in which the idle lane's connection was reset.
- **Cause:** By reading, since the gateway's log was not kept: the test copied the store directly after that lane's first Logon. If the lane's marker followed the copy, it rightly exposed the copy at once.
- **Fix:** Before the copy, the test restarts the gateway and waits for the idle lane's one marker. Its faults and assertions are the same.
