# A `store` on its own file system ended the upgraded gateway at each start

- **Found by:** an independent model tester.
- **Symptom:** After a complete import, the process halted with "Device or resource busy".
- **Cause:** Only a rename recorded the end of the import, and a mount point cannot be renamed.
- **Fix:** If the rename fails, the file `imported` in the store records it.
- **Cost:** None.
- **Test:** `ImportAgentTest`.
