# A file in the working directory replaced the gateway's FIX dictionary

- **Found by:** a model, by reading QuickFIX/J 2.3.1.
- **Symptom:** With an invalid `FIX44.xml` in the working directory, the first session failed with an exception. A valid one would have decided which fields an order may have.
- **Cause:** The library looks a dictionary's name up as a file before it tries its own resource.
- **Fix:** The session names the resource by its URL.
- **Test:** `MessageValidationTest.aDictionaryInTheWorkingDirectoryIsIgnored`. It failed before the fix.
