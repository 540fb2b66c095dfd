# Idle feed connections ended a replica

**Found by** an independent model tester of the book and the round, on 4f839d1.

**How it showed.** With four idle connections for each of 4,096 firms, a replica exited with an `OutOfMemoryError` at 16,019 connections.

**Cause.** Each connection has a send queue of 256 KiB in direct memory, and only the connections of one key were limited.

**Fix.** `TcpNetwork` refuses a firm's or lane's connection beyond 8,192, or beyond half of the process's descriptor limit, because the log needs descriptors too.
The second half of that limit is reserved for each key's first connection, so some firms cannot lock the others out. The operator and the replicas are exempt.

**Cost.** From 4,096 connections on, a key's further ones are refused.

**Test.** `ConnectionLimitTest`, which failed before the fix. The reproduction passed on c42d517.
