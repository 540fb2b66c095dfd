# Transport: authentication without stalling the vote

## Problem

Strangers must not vote, fence, append or read. The thread that accepts a connection is also the one that votes, and the
sequencer's process must not allocate in steady state. All figures are from one shared 32-vCPU EPYC virtual machine at a load of
about 8, JDK 25.

## Handshake

| Option | Cost on the polling thread | Outcome |
|---|---|---|
| Sign a nonce with the JDK's Ed25519 | 1,016 µs a signature | No. A stranger could also make the replica spend it. |
| The same with Bouncy Castle | 79 µs to sign, 122 µs to verify; 222 ms for the first signature | No. The first use loads a signed 8 MB jar. |
| Ephemeral X25519, as in Noise KK | 232 µs for each of several operations | Not built. It needs a helper thread. |
| One cluster-wide secret | One HMAC | No. Any lane could act as a replica. |
| Static X25519 secrets derived at start-up, then HMAC over two nonces | 46 µs for the longest poll once compiled, 0.3-0.8 ms before | Chosen |

Deriving a replica's 58 pair keys takes 150-260 ms at start-up, in a cold JVM. The price of static keys is that a stolen key
also lets the thief act as any peer towards that key's owner.

Wrong guess: that HMACs alone made the handshake cheap. The first one stalled the poll for 8.4 ms, in class loading and lambda
linkage. A replication network now connects to itself once at construction, and the first real handshake takes 0.32-0.42 ms.

## Integrity of frames

| Primitive | 256 B | 16 KiB | Allocation per frame |
|---|---|---|---|
| JDK AES-128-GCM | 0.97 µs | 2.5 µs (6.5 GB/s) | 808 B |
| JDK HMAC-SHA256 | 0.57 µs | 13.0 µs (1.26 GB/s) | 48 B |

I expected GCM's time to be the obstacle. It is not: five streams of 160 MB/s would cost 12% of a core. But `Cipher.init` rebuilds
its state for every nonce, and 50,000 frames a second would be 40 MB/s of garbage in the sequencer, where a collection is a
stall. Lane clients have the same rule. HMAC would cost 63% of a core and still allocates. The first release therefore sent frames in the clear.
That was wrong: a proxy without a key changed a block's price from 777 to 1 and corrected the CRC, and the block became final.

| Option for five replicas | Outcome |
|---|---|
| TLS 1.3 or AES-GCM from the JDK | No. At 40M steps/s they make 64 and 22 MB/s of garbage. |
| Bouncy Castle's `HMac` over the frame and block headers only | Not built, although a prototype took only 2.6% of a core. The transport would parse messages before authenticating them, and blocks, which name every firm, would stay readable. |
| One AES-CTR stream for each direction, and an HMAC for each frame, as in SSH | Chosen. The cipher is initialized once, so nothing allocates. |

The HMAC is ten lines on the JDK's SHA-256, because `Mac` allocates its result and Bouncy Castle's digest has no intrinsics. A test
compares each byte of the frames with the JDK's own `Cipher` and `Mac`. The HMAC covers the payload's digest rather than the payload, so
the sequencer hashes a frame once when it sends the same bytes to several replicas. Three alternating runs, at a load of about 15:

| Frame | Queueing for five, hashing each | The same, hashing once | Receiving one | Allocation |
|---|---|---|---|---|
| 64 B | 2.7-3.5 µs | 2.6-2.8 µs | 0.6-0.7 µs | 0 |
| 64 KiB | 292-384 µs | 92-123 µs | 57-75 µs | 0 |

At 70 MB/s, about 20M steps/s, that is 10-13% of the replication thread instead of 31-41%, and 6-8% of a replica's core. The replica's check
of the block hashes is a second SHA-256 pass. It stays, because it also covers a peer's damaged disk and memory.

An ephemeral key exchange would add forward secrecy, but puts about 0.5 ms of X25519 on the voting thread and in a client's poll. It was not built.

## Host names and file descriptors

Addresses were resolved once, at start-up. A lookup can block for seconds, so the polling thread cannot repeat it. Each connection attempt
now uses the latest successful result, and starts a lookup on another thread at most once a second.

A failed `accept` leaves the listener ready, so the thread spun when it had no file descriptor. It now ignores the listener for 100 ms.

## Copies and system calls

`send` copies into a ring and `poll` writes each ring once. One thread sending a frame to each of five loopback receivers that
sleep in epoll:

| Frame | CPU per poll | Bytes per CPU second | Allocation |
|---|---|---|---|
| 4 KiB | 111 µs | 0.18 GB | 0 |
| 16 KiB | 108 µs | 0.76 GB | 0 |
| 64 KiB | 146 µs | 2.25 GB | 0 |

The cost is about 21 µs per write, whatever its size, so merging frames matters and the copy does not. Writing from the caller's
buffer would save the copy and lose the merging; it was not built.

The selector's timeout is in milliseconds, so shorter waits poll between sleeps. Timeouts of 50, 200 and 1,000 µs return after a
mean of 101, 248 and 1,104 µs.
