# `status` was healthy although a gateway had never started

- **Found by:** the model that made `status` see a local gateway on the wildcard address, by reading.
- **Symptom:** With two sequencer hosts, a gateway on 0.0.0.0 without a counters file was `remote`, and did not count. Nor did a stopped gateway of another host.
- **Cause:** Only its own host's counters showed a gateway.
- **Fix:** The sequencers report which lanes have a client. A remote gateway that is the client of none of its lanes is `unreachable`.
- **Test:** `StatusEvaluatorTest.gatewayOfAnotherHostMustBeAClientOfItsLanes`, written with the fix.
