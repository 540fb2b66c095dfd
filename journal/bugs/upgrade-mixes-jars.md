# A release that was unpacked onto another ran a mixture of both

- **Found by:** an independent model tester of the operator's tools, in 2 of 2 runs.
- **Symptom:** `novara --version` printed 0.4.0, and replicas exited with a NoSuchMethodError.
- **Cause:** Jar names have versions, and the class path is the whole directory.
- **Fix:** The launcher refuses such a directory, and names the remedy. It costs one directory listing at each start.
- **Test:** `LauncherScriptTest.refusesADistributionThatWasUnpackedOntoAnother`, which failed before the fix.
