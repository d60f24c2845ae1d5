# Scheduling

[The rules](../../docs/design/architecture.md#scheduling) and [their limits](../../docs/operations/overload.md) are in the documents.

## The problem

From the code as it was: a slice was a whole tile, so a small job waited for one to end at each of its steps. Shares were a
job's, so ten jobs got ten shares. Nothing bounded the jobs at a node, or the memory of small scans. A job never left its site.

## Choices

Only the first option of each row was built, so the others have reasons and no numbers.

| question | chosen | not chosen |
|---|---|---|
| How to overtake within a tile | The scan parks its thread between two patches, and its core goes to another. | Running the urgent slice inside the paused one mixes their interrupts and processor time. Smaller slices would make every scanner resumable. |
| Who is next | Fair queueing by kind, then user, then job. A newcomer starts 20 ms ahead. | The earlier price by a job's size let a flood of tiny jobs take 10,000 times a large one's time, and cells say little of a swath job's cost. |
| Where to queue | At the entry node, by job, with a soft limit. Memory has hard limits where it is used. | A hard limit lets eight frozen clients block a node. A queue in the catalog would cost log writes. |
| Whether a site is busy | Large jobs waiting for a core at one node, told in answer to a ping. Only a busy node asks. | Gossip costs messages when all is quiet. |
| The catalog | No more scans run than there are cores, and the system shares out the rest. | With lower priority for scans, a collection would wait longer for them to stop, and the catalog with it. |

## Measurements

Two sites of one node, 40 ms apart, two processors and 1 GiB of heap each, one day of data, seed 7 throughout. "Before" is
`8a506b9`. "After" is that with the changes of `8c72a0e`, `503f066` and `a65bb85`, and no others. The machine was shared, with a
load average of 16 to 103 on 32 cores. Each figure is one run of 20 s with 44 to 50 small jobs, so its p99 is the slowest.

```
./trixel bench mix --sites 2 --nodes-per-site 1 --processors 2 --round-trip-ms 40 --cores 22 --days 1 --swath-days 1 \
    --swath-km 20 --seed 7 --warm-up 15s --duration 20s --checks 2 --no-ingests --large-jobs 90
```

The runs below used a standing cluster of that shape. For the last rows, `TRIXEL_URL` named one node only.

| large jobs in flight | | large jobs an hour | small p50 | slowest small job | slowest regional map |
|---|---|---|---|---|---|
| 30 | before | 40,680; 38,160 | 0.17; 0.18 s | 0.94; 0.94 s | 0.58 s (first run) |
| | after | 38,520; 40,140 | 0.17; 0.17 s | 1.28; 1.20 s | 0.46 s (first run) |
| 90 | before | 26,820 | 0.30 s | 2.76 s | 2.76 s |
| | after | 42,480; 40,500 | 0.16; 0.16 s | 1.49; 1.10 s | 0.29; 0.39 s |
| 30, all at one site | before | 15,300 | 0.17 s | 1.78 s | 1.78 s |
| | after | 35,640 | 0.10 s | 1.05 s | 0.25 s |

- With three times the large jobs, throughput now holds; before, it fell by a third.
- Spilling sent 103 MB between the sites. Its row also has the queue's gain in it.
- At 30 nothing is gained, and the slowest swath job is 0.3 s slower. Perhaps that is the tenth that large jobs now keep, and
  the turns that it takes with other small jobs. With one day of data a tile is short anyway, so pausing has little to win here.
- The nodes' peak resident memory, after 90 jobs and the spill, was 1.3 GiB each. No job failed, and the checked answers were exact.
- After `kill -9` of a driver with 90 large jobs, each node used 0.3 s of processor time in the next 0.5 s, and at most 0.03 s in the 2 s after.

## What went wrong

At first (`8c72a0e`) two long small jobs changed places every 2 ms. They now take turns of 25 ms. That version was measured
only at a load average of 265 to 390, where it did 7,020 to 9,648 large jobs an hour with its slowest small job at 5 to 14.5 s,
and the old code did 10,260 to 26,820 with 1.7 to 4.7 s, at a load of 131 to 336. The load fell throughout, so that settles
nothing. But a pause does wake a thread, which is slow on an oversubscribed host, and the final version was not tried on one.

## Under the full mix

[The mix's journal](../measurements/mix.md) has the runs on real machines, and the changes that they led to. For the rules above they showed:

| promise | measured, on 15 one-core nodes |
|---|---|
| Small jobs overtake | Their p50 was 0.13 s idle, 0.16 s beside 150 large jobs, and 0.17 s at three times both loads. |
| Throughput holds | 817 M cells/s a core, and 742 at three times the load, when small jobs take more. Jobs queued, none was refused, and no node passed 1.8 GiB. |
| The catalog is not starved | A write's p50 and p99 were 0.11 and 0.15 s idle, and 0.13 and 0.25 to 0.31 s under every load. So nothing was changed. |
| A busy site spills | With every job sent to one site of three, the federation did 768 M cells/s a core: 94% of its rate with even load. |
| Fair shares | A user with 400 large jobs at one node got 1.4 times the work of a user with one, and was refused 3,892 times. That is at `--cores 23`, where no large job is small enough to count as small; at 15 it was 5.8 times, for the reason below. A user goes to the back of a queue after each turn, or the oldest ticket would always be theirs. |
| No large job starves | Of 1,651 in 215 s, with two nodes frozen and two killed, the slowest took 146 s; sizes differ a hundredfold. |
| Cancelling | On one machine, six nodes used 0.2 to 0.5 cores in all from 0.5 to 1 s after up to 550 jobs were cancelled, and 0.4 to 0.5 when idle. |

## Not done

- Opening pieces is not done through `Cpu`, so it is charged to nobody.
- Users' shares are equal at each node, not over the federation, and a user's name is taken on trust.
- Shares are by kind first. So a user who sends many jobs of just under 120 million cells gets the small jobs' share of a node,
  as far as other small jobs leave it. In a run scaled to 6 cores, where a quarter of the "large" jobs are that small, the flooding user got 25 times
  another's work. Other users' small jobs did not suffer.
- A job's kind goes by its cells, though a `nearest` join's cell costs fifty times a grid's.
