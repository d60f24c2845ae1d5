# Reusing the work of earlier jobs

## The problem

The main job's scan is within a small factor of what its layout allows, and a real node has 9 GB of pieces under 2 GB of page cache. So the large gain left was not to read the cells.
States are exact and merge in any order, so kept work changes no bit. The targets were 4 times the best peer on four days, and 30 times on a year.

## Results

**Both targets were missed for the main job**, whose result is then most of its work. These are three runs on an otherwise idle AMD EPYC, with one node and its client on 8 cores, and all pieces in memory.

| seconds | scan | the first job with reuse | from summaries | over the best peer |
|---|---|---|---|---|
| The main job, four days | 0.080, 0.086, 0.077 | | 0.030, 0.030, 0.029 | 2.9, 2.8, 3.8 |
| The main job, 181 days | 2.36, 2.48, 2.36 | 3.05, 3.14, 3.02 | 0.41, 0.45, 0.43 | about 9 |
| The same, by month | | | 0.102, 0.123, 0.110 | about 35 |
| One map of 181 days, with `rain < 55`, and then `< 60` | 2.12, 2.22, 2.13 | 1.16, 1.14, 1.26, after the main job | 0.110, 0.129, 0.119 | about 33 |

The peer ran only on the four days, in 0.086, 0.086 and 0.110 s. The other ratios scale its 0.086 s to 3.9 s, fixed costs included. A whole year did not load in the time that we had.
The four days' answers were all checked, and those of 181 days were not.

**The first job pays 29%.** A profile of 32 days explains about half: a block of 32 steps is copied and opened for each of its two days, the mask is opened again to find its classes (3%), and summaries are written (2.5%) and merged (2%).

### The mix

One node of 8 cores ran 8 large jobs at a time, without ingests, for 12 s untimed and 15 s timed. It began with no summaries, and all pieces were in memory. The machine had a load of 80 to 160, and
each figure is one run, so these are rough. The checked answers were exact.

| data | large jobs, million cells/s a core: scans | with reuse | cells reused | small jobs' p50, ms: scans | with reuse |
|---|---|---|---|---|---|
| One pair of datasets, 32 days at 0.1 degrees | 594 | 1,630 | 81% | 81 | 55 |
| One pair, 12 days at 0.25 degrees | 529 | 1,133 | 94% | 24 | 36 |
| Twenty such pairs, chosen by Zipf's law | 579 | 733 | 80% | 30 | 63 |

Each run had only 10 or 11 small jobs. In the first and third rows the log reached its limit. We suspect summaries that serve nobody again: those made with a job's own threshold, where it
rejects too much to subtract.

## What was built, and what each part gains

The figures in this section are of 32 days on one node with 8 cores, while other work loaded the machine. They are the node's processor time, in single series of runs, and the bytes that the job reports.

- **A summary is an ordinary scan's partial.** To make one, a job scans a day with its groups changed to whole degrees. No scanner knows of summaries, so every fast path makes them, and there is no second
  implementation of any aggregate. The main job went from 2,283 MB read to 26 MB. A map of the whole period went from 2,390 ms to 200.
- **Keys come from the catalog**: the batches in reach and their visible units. Hashing the pieces' own checksums would outlast compaction, but every job would then open every piece, which is a read of the disk for each.
- **A mask's condition becomes a set of classes**, and a summary has a part for each set that was asked for. Parts are added and subtracted to give other sets. The first job thus makes one pass, as it would anyway.
  Proving that the mask holds only whole numbers reads its blocks a second time, for 3% of that job.
- **Thresholds are applied by subtraction.** A summary holds all values, and the job scans only for the cells that fail, in the blocks whose zone maps allow any. That alone gave the third column below.
- **That scan lists the cells which it finds** (`Outliers`), and a looser threshold needs only the list. That gave the last column, and took `rain < 55` from 730 ms to 200. The scan takes 2,760.

  | threshold | MB read: scan | summaries and a scan for rejected cells | summaries and lists |
  |---|---|---|---|
  | `rain < 90` | 2,283 | 191 | 27 |
  | `rain < 55` | 2,283 | 420 | 112, straight after a job with 31 |
  | `rain < 31` | 2,283 | 847 | 76 |
  | `rain < 12` | 2,283 | 1,652 | 171, since the wettest days have too many to list |

- **Eight summarised tiles share a turn on a core.** Waking threads was 13% of the main job from summaries. With two smaller changes (no census for a tile that is wholly inside, and no branch on zero sums) the period's map went from 200 ms to 150. They were not timed apart.
- **Summaries in a job's own groups** serve reruns of what degrees and days cannot: swaths, polygons, hours. They share the keys, the format and the store.
- **The store is a circular log** with an index of hints. Every read checks the whole key and a checksum, so it has no recovery, no sync and nothing to do at a node's start.
- **Copies to the site's other holder, and favourite sites.** On 180 machines, before either existed, four runs of the ten-year main job reused 0, 49, 58 and 67% of their cells, and took 25.5, 16.4, 14.3 and 12.8 s. Warm nodes took 15 s without reuse.
  A tile's two holders are chosen by load, and so are the three sites, so a summary was at one of six places. Neither remedy has been measured on those machines.

## What was not built

- **A least and greatest value for each box**, to settle thresholds, as a prototype had. It doubles a summary, and takes the first job off `ColumnTotals`. It also leaves blocks to read for every later job, which a list does not.
- **Every class at once.** The first job would make a pass for each class, and each later job would read and merge them all. The price is that the second condition on a mask scans once more.
- **Summaries at ingest.** They would serve only unmasked jobs, and cost every ingest whether or not anyone asks.
- **RocksDB as the store.** It would have to be opened, and repaired after damage, and its compaction would write every summary again. A file for each tile would cost a creation and a rename each.
- **Copies to other sites.** They would be 3 GB to each, for ten years of one kind of summary.

## Wrong guesses

- We expected zone maps to leave about 5% of the blocks for a threshold of 55. They left 18%: a block has 32 steps, so it reaches into two days, and its bounds ignore the mask.
- We took a holder's favourite tiles to be enough for summaries to be found again. Under load the choice is close to random.
- `cells_reused` first counted all cells of a summary, even if a correction then read every one of them.
- The simulation found that a cancelled scan closes its channel to the log, which was then taken for a disk error.

## What is left

- A daily map from summaries is bound by its result. Of the node's time, finding and adding summaries was a fifth. Compressing blocks was 16%, merging partials 9%, and writing and finishing them 11%.
- A node's warm-up does not run this code, so its first jobs with reuse compile it.
- One replaced step changes the keys of all days that its batch covers.
- Summaries of months would make long maps cheaper again, but a month spans several tiles, and so several nodes.
