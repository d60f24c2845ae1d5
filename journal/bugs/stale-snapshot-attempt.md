# An attempt to read a stale or partial snapshot

Confirmations now share entries and travel through voters, and a large ingest commits over many entries. An independent check read that code
for a history that breaks [the promise of one snapshot](../../docs/design/guarantees.md#2-one-snapshot), and then tried it on real processes.
It found no stale or partial snapshot. It found three other faults, all in the installation of a large ingest. Each has a test that failed before its fix.

## What was found

| fault | how it showed | fix |
|---|---|---|
| **One full name had two answers.** A long installation passes over version numbers. Those had no row of history, and so the hash 0 in every history. | By reading, and then in `test_full_names.py`: `4@0000000000000000` gave one sum before a cold restore, and another after it. Asking for the version before a large load was enough to get such a name. | Such a number has the hash of the version that passed over it. That of the version before would not cover datasets that were created in between. |
| **Replacing a large batch took an entry for each unit.** The first unit that a batch loses was charged for rewriting the batch, which could spend the whole entry. | In the first run. A load of 40,000 steps took 26 s, and its replacement had not ended after 341 s. Once its 78 spare versions were used, ingests into another dataset failed with `OVERLOADED`. | An entry's first loss is charged a quarter of the entry at most. 16,000 steps now take under 50 entries. Units that alternate among several large batches are still slow. |
| **After a recovery in mid-installation, units named a version that does not exist.** Their rows keep the reserved number, which the recovery's gap covers. | By reading, and in `BulkIngestTest`. An incremental load asks for that version's name, which is refused. | Units report the version that shows them. |

## What held, by reading

- A shared entry is made after all its proposals have arrived, and each writer waits for its own replica to apply an entry with its id. So no route, duplicate or lost reply gives an older snapshot.
- An installation's rows have a version that no job can name until its last entry. Cached batches read their hidings again, since the last hiding is then ahead of them.
- Collection keys hidden batches by the reserved version, and compaction, deletes and drops of that dataset wait.

## The runs

`testing/bench/python/stale_snapshots.py` starts 3 sites of 7 nodes with heaps of 256 MB, 40, 80 and 120 ms apart. Twenty lasting Python clients submit jobs and nine
ingest, each through one node, most of them learners. One more replaces 40,000 steps at a time. Every ingest has a value of its own. The record is judged for missed, later
and partial ingests, for confirmations at a site that is cut off, and for second answers. At the end, 40 jobs are fetched again through other nodes, and run again by name and at the number before.

| run | faults | small ingests | long ingests | jobs answered | read again | broken promises |
|---|---|---|---|---|---|---|
| Before the fixes | The leader's site and another were cut off, and the leader frozen. | 244, and 12 failed | 1, and 1 was stuck | 1,650, and 7 failed | 120 | 0 |
| After them | The leader was killed, and four voters of another site frozen. | 161 | 2, of which the replacement took 114 s | 702, and 9 failed | 120 | 0 |

All 21 nodes shared 8 busy cores, so few faults fitted into a run. In the first, only two requests began at a site while it was cut off. The judge was not tried against a planted bug.

## A grid that is newer than the snapshot

`test_full_names.py` creates a dataset of one name on different grids before and after a cold restore. A job with `grid: NAME` got different names in the two histories.
The lost name was refused, and so was the version's plain name. That rule held.
It does not cover a driving dataset that is newer than the snapshot, unless the job keeps its axes. Such a result has no values, but its units and calendar could differ between histories. That was not tried.
