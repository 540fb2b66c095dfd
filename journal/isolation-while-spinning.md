# Isolation between firms on a spinning cluster

One run of 1628913, on 20 CPUs of a shared host, with two sequencers and the bound of 5 µs. A bystander sent about 50,000 requests in each phase, while another lane's user acted.
The times end at the bystander's callback, so they include its own stalls.

| Phase | BUSY | Longest BUSY interval | Late | Maximum |
|---|---:|---:|---:|---:|
| No trigger, three phases | 2.6-3.8% | 19-62 ms | 54-247 | 32-1,082 µs |
| 3 truncations of the lane's file | 2.6% | 40 ms | 201 | 34 µs |
| 80 truncations, which detached the lane | 3.5% | 24 ms | 180 | 96 µs |
| 59 `fok` orders over 100,000 own orders | 4.7% | 25 ms | 224 | 35 µs |
| 4 mass cancels of 100,000 orders | 3.0% | 22 ms | 100 | 37 µs |
| 36 forced garbage collections | 6.5% | 31 ms | 207 | 31 µs |
| 18 truncations during collections of the leader | 5.8% | 49 ms | 183 | 36 µs |
| 18 truncations during collections of both sequencers | 10.1% | 64 ms | 256 | 42 µs |

No process ended, nothing was revoked, and each of the bystander's 580,267 final steps was on at least three replicas. The abort after a truncation during a collection
did not occur. Its window is about 1 ms, so 36 tries do not refute it, and it stays a known issue.
