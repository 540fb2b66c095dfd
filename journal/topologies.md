# Topologies of the first-response path

One round thread spends about half of an overloaded round outside the book. The pipeline in `RoundPipeline` moves that
half to two other threads. In one process with a 20 µs bound and 40M requests/s offered, alternating every 25 ms, it
applied 11.1M steps/s against 6.7M.
