# The audit expected a response to an offer that was never sent

- **Found by:** one run of the audit's restores in network namespaces, on 5917419.
- **Symptom:** It reported one request without a first response. That offer had no time, which the recorder sets before it stages a request.
- **Cause:** A power loss ended the recorder in between. The checker drops such offers by the next client's first sequence number, but that had skipped a multiple of 2^36 after the reboot.
- **Fix:** It compares the counts without the skips.
- **Test:** `DoctoredRecordTest.requiresAResponseOnlyToASentOfferIfTheSequenceNumbersSkip`, which failed before the fix. It also requires the violation for a sent offer.
- **Review:** An independent model reviewer found it as strict for sent requests, except that it now trusts the client's count of them after a reboot too, as it already did after a kill.
