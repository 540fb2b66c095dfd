# The user of a granted lane could block the key commands for ever

**Found by** an independent model tester of the book and the round, on 4f839d1.

**How it showed.** The user held a read lock on the key directory's `.lock`. `key replace`, `key confirm` and `lane revoke` hung past their timeout.

**Cause.** The file had mode 0644, and the wait for its lock had no timeout.

**Fix.** The lock is a `ProcessLock`, with mode 0600 and a timeout of 10 s, on the new file `.public.lock`. A new name also defeats a descriptor of the old file that a user still holds. Every other lock file was a `ProcessLock` already.
The key commands also refuse another user's directory, as the servers do: run as root, they left files that the venue's user could not open.

**Cost.** None.

**Test.** `KeyDirectoryTest.noLockThatAnotherUserCanTakeBlocksARevocation`. It fails on the code before the fix. The reproduction passes on 696ae86.
