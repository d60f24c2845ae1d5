# What the fixes of 0.3.0 cost

The question was whether the fixes made anything slower. The main job, small jobs' median and large jobs show no cost beyond the noise.
**Small jobs' p99, the slower ingest of the mix and loading the rain were worse in two of three pairs of runs.** Three runs cannot tell that from the noise.

## Method

`7c17572e`, before the fixes, and `58e138c3`, with them, ran in that order, three times over, always with the same seed. No run was left out. The machine was virtual, had 32 EPYC cores without AVX-512, and ran nothing else, but its host was shared.

```
./trixel bench --round-trip-ms 40,80,120 --wan-mbit 1000 --processors 7 --days 4 --repeats 21 --warm-up 30s --duration 45s --checks 7 --seed 9701
```

Nothing failed. The counts of cells of 1,587 to 1,975 jobs were checked in each run. The reference compared 118 groups of 7 jobs in each, and every bit agreed.

## Every run

Times are in seconds. Loads include making the data. The last column is the ratio of the medians.

| | `7c17572e` | `58e138c3` | new over old |
|---|---|---|---|
| Core-seconds that the host took | 81, 18, 11 | 8, 2, 28 | |
| Loading the rain | 19.1, 13.7, 13.5 | 17.2, 13.2, 17.5 | 1.26 |
| The cloud | 5.8, 5.3, 5.4 | 5.5, 5.2, 6.4 | 1.02 |
| The temperature | 10.5, 8.3, 8.4 | 8.6, 8.4, 8.6 | 1.02 |
| The imager | 13.3, 11.7, 12.5 | 12.7, 12.0, 13.0 | 1.02 |
| The sounder | 4.2, 4.2, 4.2 | 4.5, 3.9, 4.2 | 1.00 |
| The main job, median of 21 | 0.114, 0.095, 0.103 | 0.090, 0.095, 0.100 | 0.92 |
| The mix: small jobs' median, of 176 | 0.407, 0.388, 0.364 | 0.413, 0.332, 0.385 | 0.99 |
| Their p99 | 2.08, 1.82, 1.18 | 2.40, 1.54, 2.34 | 1.28 |
| The slowest, always a join by `nearest` | 3.15, 2.59, 2.92 | 2.64, 2.96, 3.11 | 1.01 |
| Large jobs, million cells/s a core | 405, 445, 511 | 452, 520, 454 | 1.02 |
| Thousands of them an hour, cut to four days | 86, 95, 110 | 95, 110, 96 | 1.01 |
| Jobs' MB between sites | 242, 263, 274 | 301, 276, 271 | 1.05 |
| The quicker of two ingests | 6.5, 7.3, 6.9 | 7.0, 6.8, 6.8 | 0.99 |
| The slower | 11.7, 12.2, 13.1 | 13.8, 11.8, 14.0 | 1.14 |

A copy of each dataset took the same space at both commits, to 0.1 MB.

## What is within the noise

The two commits' ranges overlap in every row. The new median lies within the old range for every load, the main job, small jobs' median and slowest, large jobs and the quicker ingest. So the main job's 0.92 is no gain.
Loading the rain took either 13 to 14 s or 17 to 19 s at both commits, which could hide a cost of a quarter.

Three new medians lie above the old range, so a cost is neither shown nor ruled out:

- Small jobs' p99, 2.34 s against 1.82. With so few jobs, it is the second slowest.
- The slower ingest, 13.8 s against 12.2. It is one ingest a run.
- Jobs' bytes between sites, 276 MB against 263.

We did not look for their causes. The host was busiest in the old commit's first run, which widens the old ranges and favours the new commit.

## What was not measured

- Any fix by itself, or any change after `58e138c3`.
- Faults, and the time to recover from them.
- One node alone, larger federations, real links, other seeds, overload and the peers.
- Long archives. Four days cut large jobs to 620 million cells and swath jobs to 27 million, and made series short.
- Compaction, splitting, deletion, the operator's commands, the command line's start and the Python client.
