# Eight wrong assumptions about the host

Model testers reproduced the first three. The others were found by reading.

| Assumption | Effect | Fix | Test |
|---|---|---|---|
| A host's name resolves to its real address | With Debian's `127.0.1.1` line, a replica listened where no peer could reach it | A start refuses such a name if any member is remote. Binding the wildcard address instead was rejected, because it opens interfaces that the operator did not name. | `ListenAddressCheckTest` |
| A file system reports its free blocks | A tmpfs with `size=0` was refused as full | No blocks at all means no limit | `AvailableBytesTest` |
| `lib/*` expands in one order | The JVM rejected a copied installation's ahead-of-time cache at every start | A sorted class path | `LauncherScriptTest` |
| A process's affinity has all usable CPUs | After following `doctor`'s advice to isolate CPUs, `init` saw only the rest, and chose to sleep | All three commands add the isolated CPUs. The kernel removes those outside the cpuset, on a scratch thread. | `HostCpusTest` |
| Each allowed CPU can spin | Under a cgroup's quota, spinning threads would be stopped in every period | Layouts use at most the quota, and `doctor` reports it. `availableProcessors` was rejected: it hides a quota above the affinity's size, which isolated CPUs exceed. | `HostCpusTest` |
| `strerror` gives glibc's text | With musl's text for `EDQUOT`, a full quota would count as a failed disk | The message is compared with this process's own `strerror` | None; it needs another C library |
| The clock is set when a unit starts | Steps could get times from before the first synchronization | `After=time-sync.target` | `ServiceUnitsTest` |
| Prometheus runs on each host | The alerts could not see the other hosts | The unit listens on all addresses | None |
