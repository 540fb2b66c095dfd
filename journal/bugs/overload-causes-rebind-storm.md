# An overload made remote clients leave healthy gateways

- **Found by:** an independent model tester.
- **Symptom:** With two loaded gateways, clients changed between them 900 times a second, and responses took 4 s.
- **Cause:** A client left after 20 ms of silence, which one pass over a loaded shard's sockets exceeds. Each bind cost a fence and a replay, which lengthened the silence.
- **Fix:** During a silence, the client probes the other gateways, and leaves only for one whose delay is under half of that silence. Each change doubles the wait before the next. A shard reads and writes the sockets of quiet firms in turn with those of the others, and no longer after all of them.
- **Result:** In one run of 8 s at 10M requests/s, clients changed gateway 720 times, the quiet firms stayed connected, and the slowest response took 0.6 s.
- **Wrong guess:** That the client knows its round trip. After one bind it has one sample, of which it trusts a finality bound, so at 200 ms it left a paused gateway after 531 ms. The other gateway's fastest answer now counts as a round trip too.
- **Cost:** One heartbeat to each other gateway for each long silence. After a change, the next pause within 2 s is noticed 20 ms later.
- **Test:** `BinaryOverloadTest.aClientKeepsItsSessionWhileBothGatewaysBecomeSlower`, `DistantClientTest` and `TwoClassQueueTest`.
