# Parallel tests

## Problem

`bin/test` took 12-13 minutes on 32 cores, close to its limit of 15. Most of that is tests that start a cluster of sleeping
processes and wait for it, one after another.

## Options

| Option | Result |
|---|---|
| JUnit's threads in one JVM | Rejected. Some tests change the affinity of their process, or count its allocations or children. |
| Maven's `-T` alone | Not enough: `cli` has the most clusters, and the tools' tests depend on it. |
| `-T`, and several JVMs for each module | Chosen, with one job for every 8 CPUs and at most 4. Below 16 CPUs nothing changes. `distribution` keeps one JVM, because it runs a spinning cluster. |

With 2 modules of 3 JVMs on 8 CPUs that other builds shared (load average up to 70), the classes of `cli` took 690 s in sum and
254 s of wall time, and no test of `cli`, `bench` or `gateway` failed because of it. The whole suite was not timed on idle CPUs.

## Ports

A local cluster chose 11 random free ports, and bound them seconds later. Two clusters that start together would share a port
about once in 200 times, which is too often for some 80 clusters.

| Option | Result |
|---|---|
| One random block of ports | About 7 times fewer collisions, which is still too many |
| A range for each test JVM | It needs a switch in the launcher, and makes two clusters of one test collide more often. |
| Leave each chosen port in TIME_WAIT | Chosen. It reserves the port for 60 s across processes, and also helps two `init` commands. |
