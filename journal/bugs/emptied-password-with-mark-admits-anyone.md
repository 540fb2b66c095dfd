# A password file that an editor had emptied admitted anyone

- **Found by:** an independent model tester.
- **Symptom:** A file saved as "UTF-8 with BOM" refused its visible password. Once emptied, it admitted the three bytes of the mark.
- **Cause:** The gateway and `RemoteConfig` each read ISO 8859-1, and stripped only white space.
- **Fix:** `PasswordFile` reads the file for both. It drops a UTF-8 mark, and a file without a letter, digit, punctuation mark or symbol has no password. That also covers zeroed files, Ctrl-Z and a no-break space.
  A file in UTF-16 admits nobody, and the gateway's log or the client's exception says why.
- **Cost:** A password that consists only of non-ASCII characters in an encoding other than UTF-8 is no longer valid.
- **Test:** `PasswordsTest.aFileWithoutVisibleCharactersAdmitsNobody` and its two successors.
