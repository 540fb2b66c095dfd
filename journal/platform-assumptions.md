# Platform assumptions

The code was read against the Linux manual pages `fsync(2)`, `open(2)`, `write(2)`, `mmap(2)`, `fcntl(2)` and
`time_namespaces(7)`, and against the JDK 25 sources of `Unsafe`, `FileChannelImpl` and `System.nanoTime`. Runs were on
x86-64. **Nothing was run on ARM**: the first table is an argument from acquire and release ordering alone, and the
simulator's memory is sequentially consistent.

## Memory ordering

The Java memory model covers one process. Across processes the code relies on HotSpot compiling acquire, release and
compare-and-set on aligned 64-bit words to the hardware's instructions, whoever else maps the page. No missing ordering
was found.

| Data | Writer | Reader |
|---|---|---|
| A request | Slot stores, then the tail with release | Plain loads of all tails, one load fence, then the slots |
| A slot that is reused while a paused round reads it | The tag, then the timestamp with release | The timestamp with acquire, then the tag. Other words can be mixed, but the client reused the slot because the decision word changed, so that round's compare-and-set fails. |
| A response | Step and detail, then the response word with release | The decision with acquire, the response word with acquire, then step and detail |
| A rolled-back response | A plain store of 0, before the compare-and-set that reuses its step | A client that sees that decision sees the 0. With an older decision, the step is above the committed one. |
| A seat's epoch and base step | Release stores, before the decision word names the seat | Read before and after the decision word, all with acquire |
| An event ring | Every word and the tail with release | Every word with acquire, then the tail again |
| The finality record | The entry, then the count and the final step with release | The final step, then the count, with acquire |
| The feed's ring | The oldest position, a store-store fence, then the records | The records, an acquire fence, then the oldest position |
| The step queue | Events before steps, each tail with release | The steps' tail before the events' tail |
| The client's state file | Alternate cursor blocks, a release store of the count, then a store-store fence | The next process, which takes the lane's lock first |

Cursor hints and the closed interval are read with plain loads. A stale hint delays a response until the cutoff
passes it, and a stale interval ends by the clock.

A second, independent reading used the comments of `jdk.internal.misc.Unsafe` in JDK 25, where a compare-and-set is a volatile read
and write. It covered the rows above and these, and also found no missing ordering.

| Data | Why it is ordered |
|---|---|
| Two sequencers that take the lanes at once | Each stores its epoch and then loads the other's, which even x86-64 may reorder. That is harmless: the loser's compare-and-set returns the winner's word, which follows the winner's epoch. |
| The pipeline's mailboxes | Plain fields, then the sequence with release. A sender changes a field only after a later message shows that the receiver has read it. |
| The pipeline's ring of four rounds | Round k + 1 is commanded after the outcome of k - 2, which follows the egress thread's last use of k - 3. |
| A slot that the ingress thread reads while it is reused | Two release and acquire pairs lead from that read to the egress thread's compare-and-set, so it fails as on one thread. |
| The cache of flushed groups | The overwritten address, a store-store fence, then the copy. A reader copies, has an acquire fence, then checks the address. |
| The voter, flush and feed threads | Volatile fields, monitors and immutable records only |

## Files and sockets

| Rule | The code | Checked by |
|---|---|---|
| `fdatasync` covers a file's size, but not its directory entry | A new segment is followed by a directory `fsync` before its first write. A snapshot is flushed, renamed, then the directory is synced. Archiving syncs both directories. | `strace` of a replica under load, through snapshots and `prune` |
| A killed process can leave unflushed writes visible | A start flushes the metadata and the last segment. | The same trace |
| An error from a flush may be reported only once | After ENOSPC the write is repeated with the flush. Any other error ends the process. | Reading |
| Direct I/O needs aligned addresses, offsets and lengths; the JDK demands the file system's block size | Buffers and transfers are multiples of 4 KiB, and a larger block size uses the page cache. | All 2,756 `pwrite64` calls of the trace were aligned in offset and length. |
| Some file systems refuse `O_DIRECT` | The file is created first, then opened with or without it. | A cluster on ramfs traded and handed over, and `inspect` found the log intact. |
| Direct I/O must not overlap `fork` | A replica starts no process. | Reading |
| A write can be partial | File writes loop. A socket's unsent bytes stay queued until it is writable. A partly written handshake message closes the connection. | Reading |
| After a failed direct write, the range is undefined (`write(2)`) | The whole group is written again, and no flushed page is. | Reading |
| Direct and buffered I/O should not be mixed on a file (`open(2)`) | Replicas, `inspect` and `export` choose the mode by the same rule. | Reading |
| A full send buffer gives `EAGAIN` (`send(2)`) | The JDK returns 0, and the rest stays queued. | `FrameFuzzer`, with short reads and writes |
| `accept(2)` can report an error of the new connection | Every error is treated as no connection. | Reading |
| Stores to a mapping are durable only after `msync(2)` | None is called. The client guide says that a state file does not survive its host. | Reading |
| Closing any descriptor of a file releases the process's locks on it | A second attempt in one process fails before it opens the file. | Reading |
| A store to a hole in a mapped file on a full tmpfs raises SIGBUS | Lane, event, counters, trace and state files are written in full before they are mapped. | With the tmpfs filled under a running cluster, orders became final and a handover succeeded. A 20 MiB tmpfs was refused in one line, and left empty. |

## Mismatches

| Finding | Outcome |
|---|---|
| ENOSPC is recognized by its text, which the C library translates. In such a locale a full disk would end the replica. | `bin/novara` sets `LANGUAGE=C`. Not tried under a translated locale. |
| The JDK gives `System.nanoTime` a common origin only within one JVM, but lane timestamps are compared across processes. | On Linux it is `CLOCK_MONOTONIC`. The lane protocol now requires one time namespace; nothing checks that. |
| An access beyond the end of a mapped file raises SIGBUS. A client needs write access to its lane files, so it can shorten them under the sequencers. | It ended both sequencers. They now repair the file or detach the lane: see [truncated-lane-files.md](truncated-lane-files.md). |
| Without direct I/O, the pages of a failed flush stay cached and count as clean. A restarted replica would read blocks that are not on the disk, and its own flush would succeed. | Shown on ext4 on a full loop device, with plain system calls: the first `fdatasync` failed, a new descriptor read all 24 MiB, and its `fdatasync` succeeded. After `POSIX_FADV_DONTNEED` the read failed. A replica now evicts its files when it locks the directory. `FileSystemDiskTest` checks the eviction; no replica was run on that device. |
| `fsync(2)` does not cover a directory's own entry, and the parent was synced only if the same process had created the directory. | It is now synced at each start, if it is accessible. Checked with `strace`. |
| After `EMFILE` the connection stays in the backlog, so the selector reports it again at once. | Open. The thread serves its other connections but does not sleep until a descriptor is free. Found by reading. |

## The gateway's libraries

The gateway was read against the sources of Berkeley DB JE 18.3.12 and QuickFIX/J 2.3.1.

| The library | Outcome | Checked by |
|---|---|---|
| JE's `commitSync` calls `fdatasync`, but nothing flushes the directory. Recovery reads through the page cache. | [Fixed](bugs/gateway-store-files-not-durable.md) | `strace`, `StoreDurabilityTest` |
| A failed write or flush invalidates JE's environment, also for a commit in progress on another thread. | Nothing is released, and the gateway exits. A commit could end between another thread's failed flush and that invalidation, which is [fixed](bugs/commit-misses-failed-flush.md). | Reading; `StoreDurabilityTest`, with an injected invalidation |
| A write to a full disk fails in the same way. | The gateway exits. After a restart with free space, its orders equalled the book's. | A gateway on a filled tmpfs |
| An interrupt during I/O invalidates the environment. | Nothing interrupts the session thread or the store's writer. | Reading |
| JE's cleaner holds a read lock during I/O, and the default lock timeout is 500 ms. | [Commits wait longer](bugs/lock-timeout-ends-gateway.md). Keys that a commit writes are read from memory. | `StoreTest` |
| JE verifies checksums on reads, but truncates the last file at the first mismatch. | [`LastLogFile`](bugs/torn-sector-blocks-gateway-store.md) checks it first. | `StoreTest` |
| QuickFIX/J's parser drops fields after a wrong data length, and the first of two equal header tags. ApplVerID selects a dictionary. | [Fixed](bugs/fix-parser-drops-fields.md) | `MessageValidationTest` |
| It resets the store before it verifies a Logon. | [Fixed](bugs/refused-logon-resets-numbers.md) | The same |
| It prefers a dictionary in the working directory. | [Fixed](bugs/fix-dictionary-from-working-directory.md) | The same |
| It counts lengths and checksums in ISO 8859-1 characters. | The sockets use that character set, and the configured symbol is ASCII. | Reading |
| It validates only the syntax of a timestamp. | [Fixed](bugs/out-of-range-sending-time.md) | `MessageValidationTest` |
| Parsing only reads the dictionary, and a message is not thread-safe. | The reading threads share one dictionary, and pass each message through a queue. | Reading |
