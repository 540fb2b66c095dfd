# Copying unchanged passwords ended sessions

- **Found by:** an independent model tester, with 300 firms and `cp` in a loop.
- **Symptom:** After about 20 copies, a random firm got a permanent Logout. A Logon at that moment was refused for good too.
- **Cause:** `cp` truncates its target before it writes, and one read of the empty file counted as a revocation.
- **Fix:** A password is wrong once four consecutive reads, 200 ms apart, disagree with it. That applies to sessions and to Logons. The reads have their own thread, so a hung directory no longer stops the Logon timeouts.
- **Rejected:** Two reads. About one read in 500 met a copy in that loop, so two would still end a session in one of 14 minutes.
- **Cost:** Five reads a second for each connection instead of one. A wrong password is refused after 0.6 s.
- **Test:** `PasswordsTest.onlyConsecutiveMismatchesRevokeAPassword` and `aLogonDuringACopyReadsTheFileAgain`.
