# A gateway on another host started without the firms' passwords

- **Found by:** an independent model tester, by reading.
- **Symptom:** With an empty `passwords` directory, the gateway refused every firm and was HEALTHY. If it had the `directory` of gateway 0, as `member add` gives it, it created passwords that no firm knew.
- **Cause:** The start checked only that the directory exists, and took one at its own path for the separate files of release 0.5.0.
- **Fix:** Only a path other than that of gateway 0 can hold separate files. On another host, a directory without any password file is refused.
- **Cost:** None.
- **Test:** `SharedFilesTest.anotherHostDoesNotStartWithAnEmptyPasswordDirectory` and `anotherHostWithTheDirectoryOfGateway0CreatesNoPassword`, which failed before the fix.
