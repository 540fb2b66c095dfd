# `set-limits` named a Java method in its errors

- **Found by:** an independent model tester, as a lead.
- **Symptom:** An invalid value of `set-limits` or `firm set-limits` printed "Could not invoke void ...".
- **Cause:** picocli wraps the exception of an option's setter.
- **Fix:** The handler of invalid arguments prints the wrapped message, for every command.
- **Cost:** None.
- **Test:** `SetUpCommandsTest.invalidLimitIsReportedWithoutTheSetterMethod`.
