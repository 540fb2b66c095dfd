# A gateway on another address of its host ran on the pinned CPUs

- **Found by:** an independent model tester of the user workflows.
- **Symptom:** Its affinity included the round thread's CPU.
- **Cause:** `Members.getBackgroundCpus` compared the texts of the hosts.
- **Fix:** Hosts that are both addresses of this machine count as one, for every role.
- **Test:** `ClusterFileTest.recognizesAnotherAddressOfTheSameMachine`. It fails with the fix taken out.
- **Reproduction:** It passes.
