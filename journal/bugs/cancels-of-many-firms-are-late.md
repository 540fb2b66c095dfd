# The cancels on disconnect of many firms were late in a sleeping cluster

- **Found by:** an independent model tester.
- **Symptom:** A client with 300 firms was killed. The last cancel came 194 to 360 ms after the timeout, instead of within 100 ms.
- **Cause:** Each firm's cancel was one request to the round thread, and both threads slept between two of them.
- **Fix:** One request has the due cancels of a lane, up to one for each 100 µs of the response bound. The round serves no lane during a request, so a spinning cluster keeps one cancel in each.
- **Cost:** One more volatile store when a control is committed.
- **Test:** `DisconnectMonitorTest.cancelsOfALaneShareARequestIfTheBoundIsLong`, which fails without the fix.
