# A session for test messages traded

- **Found by:** an independent model tester of the FIX gateway, on real processes, without a script.
- **Symptom:** After a Logon with TestMessageIndicator(464)=Y, orders were executed.
- **Cause:** The gateway ignored the field.
- **Fix:** That Logon gets a Logout which names the field. A firm that sent it to a test venue must now omit it.
- **Test:** `TestMessageIndicatorTest`, which failed before the fix.
