# The C example did not compile with GCC 14

- **Found by:** an independent model tester that followed the user guides.
- **Symptom:** An implicit declaration of `pread`.
- **Cause:** `unistd.h` was not included, which GCC 12 only warns about.
- **Fix:** The include.
- **Test:** `ClientProgramsTest` compiles with `-Werror=implicit-function-declaration`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
