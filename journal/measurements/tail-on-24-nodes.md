# The small jobs' tail on 24 local nodes, with and without quorum reads

`2dd909028` and `721e56a5d` ran in turn, three times each, on a virtual machine with 32 EPYC cores (family 25, AVX2, so 256-bit vectors) that ran nothing else.
The second has [quorum reads](../decisions/quorum-reads.md). It has other changes too, so this is not their gain alone. It does not yet have long chunks, or the limits on hedges and pings.

```
./trixel bench tail --sites 3 --nodes-per-site 8 --processors 1 --round-trip-ms 40,80,120 --wan-mbit 1000 --days 1 --resolution 1 --swath-km 100 \
    --cores 24 --warm-up 20s --settle 5s --duration 20s --checks 3 --phases light,frozen,restarted,leaderless
```

Nothing failed. In each run the cells of all 936 jobs were counted, and the reference agreed with every bit of 76 to 84 groups of 12 jobs. The runs are in their order, and times are in seconds.

| | | `2dd909028` | `721e56a5d` | target |
|---|---|---|---|---|
| **p99** | `light` | 0.49, 0.31, 0.40 | 0.14, 0.15, 0.25 | |
| | `frozen` | 0.40, 0.31, 0.37 | 0.30, 0.28, 0.24 | 0.5 |
| | `restarted` | 0.32, 0.34, 0.30 | 0.23, 0.16, 0.27 | 0.5 |
| | `leaderless` | 1.49, 1.54, 1.61 | 0.16, 0.12, 0.13 | 0.5 |
| p50 | `light` | 0.22, 0.20, 0.19 | 0.09, 0.08, 0.09 | |
| | `frozen` | 0.19, 0.19, 0.18 | 0.08, 0.08, 0.08 | |
| | `restarted` | 0.19, 0.19, 0.17 | 0.08, 0.07, 0.08 | |
| | `leaderless` | 0.21, 0.20, 0.20 | 0.07, 0.07, 0.07 | |
| Slowest | `light` | 0.52, 0.55, 0.47 | 0.32, 0.22, 0.32 | |
| | `frozen` | 0.52, 0.36, 0.44 | 0.35, 0.48, 0.28 | |
| | `restarted` | 0.44, 0.44, 0.30 | 0.29, 0.21, 0.29 | |
| | `leaderless` | 1.81, 2.10, 2.17 | 0.44, 0.20, 0.22 | |
| The machine's cores waited for its host | | 341, 7, 2 | 68, 11, 4 | |

**The new commit met the target in every phase of every run, and its median job took less than half as long.** The old one missed it only without a leader. The host disturbed the first pair.

- A phase has 229 to 239 jobs, so its p99 is about its third slowest.
- The data is tiny, so this times a job's path and not its scans.
- The jobs go through the Java client's `run`, which shows no id. A job whose id is shown still waits for the catalog's write, and was not timed.
- The column `CATALOG` of the report is left out. Its probe describes a dataset, which was a write to the log and is now a quorum read, so the two commits do not time the same thing.
- `slow` over `mix`, whose target is 0.8, was not measured.
