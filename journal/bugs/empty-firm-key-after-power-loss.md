# A power loss left an empty firm key, which blocked the key commands

**Found by** an independent model tester of the operator's tools.

**How it showed.** On XFS, a power loss after `firm add` left a key file of 0 bytes. `firm add` did not write it again, and `key revoke`, `replace` and `confirm` exited with 2.

**Cause.** Issued keys were not flushed, because they can be derived again, but no command did that.

**Fix.** They are flushed. An empty key file counts as missing, and `firm add` then writes the firm's current key.

**Cost.** Two flushes for each firm in `format`.

**Test.** `KeyCommandsTest.emptyKeyFileIsWrittenAgainAndBlocksNoRevocation` fails on the code before the fix. No test of the project cuts the power of a key directory. The reproduction passes on 696ae86.
