# An overload makes remote clients leave healthy gateways (open)

- **Found by:** an independent model tester.
- **Symptom:** With two loaded gateways, clients keep changing between them, and responses take 4 s.
- **Cause, from reading:** A client leaves after 20 ms of silence. Each bind costs a fence and a replay, which lengthens the silence. Since the client adds its measured round trip to that limit, a gateway that is constantly slow no longer causes this in the simulation; a sudden slowdown still does.
- **Option, not yet tried:** Raise the limit after each change of gateway.
- **Test:** `BinaryOverloadTest.aClientKeepsItsSessionWhileBothGatewaysAreEquallySlow` is expected to fail.
