# Replicas signed a fill of a firm that does not exist

**Found by** an independent model tester of the book and the round, on 4f839d1.

**How it showed.** The key of lane `65535 % lanes` asked for the fill of firm 65535 and order 0, and got a certificate that `novara verify` accepted.

**Cause.** `Principal.coversFirm` mapped any number to a lane, and the search ran over the redacted records, in which another firm is 65535.

**Fix.** A lane's key covers only numbers below `Limits.MAX_FIRMS`, for every query. The operator's records are not redacted, so its search finds no such trade. It costs nothing.

**Test.** `FillCertificateTest.noKeyOfAParticipantCoversTheNumberOfHiddenFirms`, which failed before the fix. The reproduction passed on c42d517.
