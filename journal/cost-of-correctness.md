# What the fixes of 0.5.0 cost

The fixes were kept whatever they cost. These are alternating pairs of `bin/novara bench --workload workloads/open.toml` on a shared 32-vCPU virtual machine that ran nothing else,
in the phase of 40M/s. Every run had `history_ok` and no revocation.

| Pair | 4f839d1: goodput, BUSY, late, maximum | 86a36ca |
|---|---|---|
| 1 | 6.80M/s, 82.8%, 949, 192 µs | 5.83M/s, 85.0%, 3,497, 191 µs |
| 2 | 9.27M/s, 76.7%, 832, 46 µs | 7.04M/s, 82.4%, 379, 49 µs |
| 3 | 8.63M/s, 78.4%, 1,728, 284 µs | 6.10M/s, 84.6%, 1,255, 156 µs |
| 4 | 8.90M/s, 77.8%, 1,897, 37 µs | 7.69M/s, 80.8%, 723, 68 µs |
| 5 | 9.79M/s, 75.5%, 885, 36 µs | 5.54M/s, 86.2%, 340, 35 µs |
| 6 | 10.2M/s, 74.4%, 788, 24 µs | 9.16M/s, 77.1%, 1,488, 53 µs |

86a36ca is slower in all six pairs, by 10% to 43%. The medians are 9.1 and 6.6M/s, a loss of 28%. The host decides whether the round thread's core is shared, so the size is uncertain.
The cost is not divided among the fixes. Five noisier pairs of 90f9340, which had only the first version of the checksums and the limit on the cutoff, showed no loss
(`bugs/changed-slot-gives-wrong-response.md`).

| Path | What was added |
|---|---|
| Round | Two checksums for each request; the checksum flag of each open lane; the cutoff's limit; one comparison in `StepRules`; the registration check when a firm takes permits |
| Commit | 12 KiB for each flush; a metadata flush each second; the replica's record in shared memory |
| Client | Two checksums for each request; the registration check in `stage`; a few loads in `poll` |

## The later fixes

They added `TailAgeLimit`, a branch in `checkRequest` and mass cancels in the warm-up to the round; about 100 bytes and a checksum to each flush; and a store for each result to the client's poll.

| Pair | 4f839d1: goodput, BUSY, late, maximum, late notices | b8ed386 |
|---|---|---|
| 1 | 6.34M/s, 83.9%, 1,670, 198 µs, 205,317 | 6.79M/s, 82.9%, 933, 55 µs, 51,894 |
| 2 | 6.74M/s, 83.1%, 3,256, 78 µs, 49,046 | 5.96M/s, 85.0%, 743, 193 µs, 69,941 |
| 3 | 8.82M/s, 77.9%, 2,296, 40 µs, 2,347 | 7.13M/s, 82.2%, 851, 55 µs, 10,180 |
| 4 | 7.51M/s, 81.2%, 1,018, 42 µs, 7,602 | 6.37M/s, 84.0%, 975, 39 µs, 21,069 |
| 5 | 6.94M/s, 82.3%, 1,081, 1,212 µs, 240,286 | 5.69M/s, 85.7%, 1,390, 149 µs, 95,150 |

The medians are 6.9 and 6.4M/s, and b8ed386 is slower in four pairs. The host was slower for 0.4.0 than above, so this shows no gain over 86a36ca. Four pairs of 85dd046 and 4d6e3b1, which has most of these fixes, gave:

| | 85dd046 | 4d6e3b1 |
|---|---|---|
| The open | 4.17, 6.50, 7.81, 7.94M/s | 7.42, 5.51, 5.77, 6.42M/s |
| `steady` with a sequencer kill: failover | 4.4, 4.8, 4.7, 5.0 ms | 5.4, 5.2, 7.6, 16.9 ms |
| Revoked results | 973; 6,070; 3,277; 3,356 | 3,681; 3,001; 1,290; 1,555 |
| Late notices | 1,165; 6,980; 8,564; 3,384 | 112,685; 14,575; 18,010; 46,161 |

The failover is slower in every pair, and has more late notices. A winner's further fetch is the likely cause of the first; the cause of the second is not known.

## The segment's reserve

Flushes now fill a hole at the end of the segment. The host was contended: the runs waited 0.1 to 36 s for their virtual CPUs, so these pairs resolve no cost. The medians are 6.4 and 5.6M/s.

| Pair | 4f839d1: goodput, BUSY without refusals, late, maximum, late notices | 3495e10 |
|---|---|---|
| 1 | 2.81M/s, 89.9%, 1,212, 153 µs, 2,007,972 | 7.42M/s, 80.8%, 1,906, 65 µs, 912 |
| 2 | 7.29M/s, 81.1%, 1,690, 62 µs, 194,029 | 5.14M/s, 85.7%, 457, 55 µs, 764,919 |
| 3 | 6.36M/s, 83.1%, 417, 49 µs, 410,415 | 0.87M/s, 93.3%, 1,485, 102 µs, 3,251,563 |
| 4 | 2.25M/s, 90.2%, 1,769, 307 µs, 2,924,196 | 5.56M/s, 85.4%, 506, 197 µs, 96,908 |
| 5 | 7.67M/s, 80.4%, 1,035, 45 µs, 2,081 | 9.04M/s, 76.9%, 1,612, 46 µs, 786 |

## Step times, segment names and heartbeats

These added a comparison to the round, a flush of the metadata before a segment's first vote, a heartbeat for each replica, and a check for stalls to the client's poll. BUSY is without refusals.
The runs waited 0.2 to 98 s for their virtual CPUs; those over 10 s have a *. The medians are 5.6 and 6.8M/s in the first series, and 6.9M/s for both in the second. The pairs resolve no cost.

| Pair | 4f839d1: goodput, BUSY, late, maximum, late notices | d95417b |
|---|---|---|
| Warm-up | 7.02M/s, 82.0%, 1,273, 9,327 µs, 3,253 | 6.04M/s, 84.4%, 1,237, 50 µs, 1,087 |
| 1 | 7.89M/s, 79.8%, 2,939, 17 µs, 0 | 8.07M/s, 79.5%, 624, 34 µs, 3,730 |
| 2 | 7.57M/s, 80.7%, 738, 43 µs, 0 | 7.63M/s, 80.1%, 1,585, 77 µs, 258,806 |
| 3 | *0.14M/s, 96.8%, 3,413, 5,351 µs, 1,843,486 | *0.001M/s, 99.4%, 4,719, 123 µs, 43,655 |
| 4 | *2.91M/s, 89.5%, 219, 70 µs, 2,155,189 | *2.24M/s, 91.3%, 1,540, 50 µs, 2,027,282 |
| 5 | *5.55M/s, 84.6%, 336, 1,052 µs, 805,154 | 6.84M/s, 82.4%, 2,143, 48 µs, 51,036 |

| Pair | 4f839d1 | 0243361 |
|---|---|---|
| 1 | *6.40M/s, 83.3%, 2,035, 186 µs, 182,523 | *1.87M/s, 92.1%, 12,109, 760 µs, 2,087,289 |
| 2 | 6.30M/s, 83.5%, 1,988, 6,032 µs, 174,670 | 6.53M/s, 83.2%, 2,881, 62 µs, 2,317 |
| 3 | 9.21M/s, 76.3%, 1,191, 54 µs, 0 | 8.10M/s, 79.2%, 1,712, 46 µs, 1,407 |
| 4 | 6.87M/s, 82.3%, 458, 219 µs, 15,948 | 6.86M/s, 82.4%, 1,106, 57 µs, 0 |
| 5 | 10.3M/s, 73.7%, 585, 59 µs, 0 | 7.38M/s, 81.1%, 1,270, 79 µs, 38,687 |

| Pair | 4f839d1 | ca1ad2e, with the [second check of the slack](bugs/slack-ends-during-preemption.md) |
|---|---|---|
| Warm-up | 7.84M/s, 79.9%, 1,227, 21 µs, 999 | 6.43M/s, 83.4%, 935, 120 µs, 15,514 |
| 1 | 5.35M/s, 85.4%, 1,189, 94 µs, 549,057 | 6.12M/s, 84.1%, 625, 78 µs, 94,836 |
| 2 | 6.75M/s, 82.6%, 862, 621 µs, 0 | 6.71M/s, 82.8%, 1,513, 89 µs, 22,179 |
| 3 | 6.89M/s, 82.1%, 2,054, 134 µs, 147,000 | 6.82M/s, 82.4%, 1,530, 51 µs, 32,196 |
| 4 | 7.56M/s, 80.6%, 1,117, 116 µs, 1,972 | 7.30M/s, 81.2%, 1,661, 60 µs, 27,134 |
| 5 | 8.17M/s, 79.1%, 2,699, 54 µs, 1,056 | 9.88M/s, 74.9%, 1,242, 41 µs, 2,224 |

| Pair | 4f839d1 | caa271b, with the [end of a registration](bugs/handover-repeats-disconnect-cancel.md) and the [release mark](bugs/poll-before-close-not-counted.md) |
|---|---|---|
| Warm-up | 6.89M/s, 82.2%, 1,388, 91 µs, 25,447 | 6.07M/s, 84.3%, 1,199, 1,443 µs, 13,112 |
| 1 | 6.81M/s, 82.5%, 369, 621 µs, 24,641 | 8.43M/s, 78.3%, 2,245, 53 µs, 95,666 |
| 2 | 7.80M/s, 79.9%, 1,227, 112 µs, 2,524 | 5.18M/s, 86.6%, 2,353, 174 µs, 7,498 |
| 3 | 9.58M/s, 75.6%, 6,256, 26 µs, 3,113 | 9.36M/s, 76.0%, 635, 9 µs, 0 |
| 4 | 10.1M/s, 74.5%, 1,029, 17 µs, 0 | 9.11M/s, 76.9%, 2,691, 41 µs, 0 |
| 5 | 7.71M/s, 80.4%, 1,309, 52 µs, 0 | 7.83M/s, 80.0%, 692, 40 µs, 0 |

| Pair | 4f839d1 | 5b657ae |
|---|---|---|
| Warm-up | 6.85M/s, 82.3%, 2,875, 46 µs, 66,411 | 6.38M/s, 83.5%, 885, 55 µs, 25,851 |
| 1 | 5.92M/s, 84.4%, 1,511, 202 µs, 153,444 | 6.10M/s, 83.6%, 1,928, 839 µs, 433,144 |
| 2 | 8.67M/s, 77.7%, 377, 58 µs, 0 | 8.17M/s, 79.1%, 1,074, 51 µs, 63,366 |
| 3 | 7.62M/s, 80.6%, 2,103, 140 µs, 7,014 | 6.61M/s, 82.9%, 689, 171 µs, 3,086 |
| 4 | 5.97M/s, 84.4%, 1,203, 1,022 µs, 134,383 | 5.89M/s, 84.7%, 1,157, 149 µs, 88,551 |
| 5 | 8.29M/s, 78.8%, 1,312, 40 µs, 0 | 6.61M/s, 83.0%, 1,388, 39 µs, 32,992 |

| Pair | 4f839d1 | 6dc1849, which also checks retained firms in the client's poll |
|---|---|---|
| Warm-up | 5.99M/s, 84.4%, 1,474, 50 µs, 93,308 | 4.64M/s, 86.4%, 1,672, 1,181 µs, 1,049,396 |
| 1 | 2.37M/s, 90.1%, 984, 88 µs, 2,814,351 | 3.30M/s, 89.5%, 1,223, 57 µs, 1,293,870 |
| 2 | 3.92M/s, 87.8%, 2,321, 57 µs, 1,493,240 | 5.61M/s, 85.4%, 493, 76 µs, 24,961 |
| 3 | 6.42M/s, 83.3%, 586, 54 µs, 5,171 | 5.56M/s, 85.4%, 952, 82 µs, 68,412 |
| 4 | 6.75M/s, 82.6%, 880, 49 µs, 24,454 | 6.59M/s, 83.1%, 1,065, 43 µs, 2,112 |
| 5 | 9.66M/s, 75.4%, 1,079, 41 µs, 0 | 5.99M/s, 84.5%, 1,604, 162 µs, 1,094 |

## The open of 0.4.0

The flow of `open.toml`, with a burst of 4 s, of which the generator offered 38.8-39.9M/s. A step takes about 3.0 bytes. Commit `cfd1069`.

| Run | Goodput | BUSY | Late | Of them `late_other` | Maximum | Finality p99 | Late notices |
|---|---|---|---|---|---|---|---|
| 1 | 7.69M/s | 80.3% | 2,793 | 2,330 | 46 µs | 6.8 ms | 21,687 |
| 2 | 6.73M/s | 83.2% | 3,041 | 2,111 | 50 µs | 6.5 ms | 4,073 |
| 3 | 8.17M/s | 79.5% | 6,519 | 4,539 | 57 µs | 6.2 ms | 4,457 |
| 4 | 6.51M/s | 83.1% | 1,937 | 993 | 56 µs | 13.1 ms | 717,795 |
| 5 | 8.95M/s | 77.0% | 3,555 | 2,968 | 50 µs | 6.5 ms | 3,518 |
| 6 | 7.37M/s | 81.2% | 2,836 | 2,402 | 44 µs | 4.7 ms | 0 |
| 7 | 7.27M/s | 81.8% | 3,340 | 2,767 | 44 µs | 4.2 ms | 0 |

On a contended host, runs gave as little as 3.3M/s, with 89% BUSY, 42,631 late responses, a maximum of 5.8 ms and 4.5M late notices.
