# A replaced sequencer confirmed a registration that the log lacked

- **Found by:** an independent model tester of the core, in 3 of 3 runs.
- **Symptom:** The leading host was cut off. A firm changed its cancel on disconnect on the other host, and opened on the first again with its earlier setting. It was `CONNECTED` at once.
  Later its orders were not canceled although it had registered, or were canceled although it had ended the registration.
- **Cause:** A request that equaled the sequencer's own book needed no step, and so no quorum.
- **Fix:** Each confirmation waits for the finality of a block that follows the request. The sequencer seals an empty one if it has no step.
- **Rejected:** The count of synced replicas is up to two election timeouts old.
- **Cost:** A request that changes nothing takes a flush and a scan longer, as every other request does.
- **Test:** `DisconnectScenarioTest.cutOffSequencerConfirmsNoRequestThatEqualsItsOwnLog`, which fails without the fix. The tester's script passes with it.
