# Faults on real machines

30 two-core VMs, ten a site, 40, 80 and 120 ms apart on links of 1 Gbit/s, with 3 GiB heaps. One more machine drove the
mix (`bench mix --cores 60`), and another the [chaos workload](../../testing/chaos/README.md), which also did the writing. The nodes
were at 100% CPU throughout. VM speeds vary up to twofold, and the archive (24 or 40 days) fitted in memory.

**In short:** no acknowledged ingest was lost, no answer was wrong and no raw byte crossed a site. But the long run broke
the promise that work goes on, in three ways. After the fixes only five faults were tried, and they showed a fourth.
**The long run has not been repeated since**; a later run of nine faults, without the mix, was clean. The target for small jobs after a fault is missed.

[Later runs of the mix](mix.md), with faster scans, met that target for the faults that they tried.

## Without faults

| | |
|---|---|
| The mix, at `dae2b44` | small jobs: p50 0.44 s, p99 8.2 s; 136 M cells/s a core |
| A job's count of bytes between sites, against Linux's (`bench/python/sent_bytes.py`) | 663.6 MB against 665.7 MB: 0.3% less |
| Rebuilding a node of 1.1 GB, idle | 24 s from its start; 0 bytes across sites |
| Power lost everywhere just after a bulk load | `fully_replicated` 26 s after the restart |

## A trial: 16 faults

At `dae2b44`. No job failed, and p99 was 15 s. Clients at a site that was cut off took 26 s, since they gave each of its
nodes 10 s in turn. Now the first try is 4 s, and the next goes to another site. The workload's audit was cut short: the
mix's own ingests left it too many versions to read. Hence `bench mix --no-ingests`.

## The long run: 101 faults in 20 minutes

At `aa5bedd`, without `ac94c98`. One began about every 10 s, so windows overlap, and a kind's figures include its
neighbours'. `bench/python/after_faults.py` gives small jobs in flight at a fault or due in the 30 s after it.

| fault | times | p50 s | p99 s (target: 10) |
|---|---|---|---|
| a node loses power | 21 | 1.1 | 19.0 |
| a node freezes for 7 s | 21 | 0.7 | 11.3 |
| a node is cut off, some one way | 20 | 0.6 | 9.2 |
| a disk fills | 9 | 0.6 | 9.4 |
| a slow disk and link | 6 | 0.6 | 8.2 |
| a clock jumps 3 hours | 9 | 0.5 | 7.4 |
| a node is wiped | 6 | 0.8 | 8.9 |
| a site is cut off, some one way | 6 | 1.8 | 76 |
| a site loses power | 2 | 1.7 | 148 |
| every node loses power | 1 | 22 | 381 |

The audit found all of 420 acknowledged ingests, and 1,164 answers were exact. In the mix, 10,968 jobs had the right
count of cells, and the 410 groups sampled agreed with the reference. But **73 of the mix's jobs failed, and 13 of the
workload's commands hung** for minutes.

1. **Queued jobs died with their second entry node.** A large job waits minutes for its turn, and after a failover repeats
   work that shows no new progress. The client took that for waiting in vain. Now time at a node that was alive does not
   count against the timeout (`NodesTest`).
2. **Repair starved.** It had the share of one large job, and waited a turn for every piece. Wiped nodes still lacked up to
   17,000 pieces and rims after eight minutes, and some tiles were down to one whole copy. Exchanged halos and widenings
   had the same share, which is the likely cause of the hangs. Now all upkeep has one larger share, and does many pieces a turn
   (`CpuTest`). A wiped node of 0.7 GB was then whole in 29 s under the mix, with 0 bytes across sites.
3. **The backlog did not clear** in the five minutes after the last fault. We think hedging fed it: when every node is
   slow, every job is late and is run twice. A node whose small jobs queue no longer hedges.

We had guessed that fair queueing alone would keep repair going, and that a hedge is always cheap. The chaos runs on one
machine showed neither, since they never keep the cores full.

## After those fixes: five faults

At `d19ad10`, in six minutes. No job failed or hung, the audit found all of 120 acknowledged ingests on the 18 machines
that were left, and every checked answer was exact. The checker's one complaint was that the federation did not become
whole at the end, when twelve machines had been destroyed and not replaced.

| fault, once each | p50 s | p99 s (target: 10) |
|---|---|---|
| a node is wiped | 0.7 | 15 |
| a site is cut off | 0.7 | 11 |
| a site loses power | 1.6 | 129; this includes jobs that the next fault caught |
| every node loses power | 17 | 129 |
| a site and two more nodes are destroyed | 1.4 | 24 |

After the total loss of power, the backlog cleared in about two minutes.

**The bottleneck** is CPU, not failover. The slowest 1% are swath jobs of up to 5e7 cells, which take 8 to 14 s under this
load with no fault at all, at about 360 ns a cell. A restarted node is slower still until its code is compiled again.

4. **One node never became ready** in the three minutes after the total loss of power. It followed the catalog's log and
   answered pings, but none of its writes reached the leader. That fits a connection stuck in its handshake, for which gRPC
   has no timeout, and such a connection is now replaced after 12 s (`EagerChannelTest`). **The cause is inferred**: the
   machine was destroyed before its sockets were looked at, and the fix has not run on real machines.

## The planted skipped sync

One site of three one-core VMs ran `72962fd` with `chaos/planted/skipped-sync.patch`, under the chaos workload, and all three
lost power at once. Their segments were empty afterwards, and `status` said that each lacked 3,421 pieces. The checker failed
the run: eight violations of `goes-on` and one of `recovers`. No answer was wrong; jobs over the lost cells failed clearly.
The audit, which waits a minute for each lost version, was cut short, so its verdict on `saved` was only that it had not ended.

## Reshaping under loss of power

33 one-core VMs, with the same delays and links, ran the chaos workload for 7.5 minutes without the mix, at the commit that first had all
of splitting, rebalancing and compaction. An operator drained and resumed nodes and split tiles throughout: 24 splits, five drains,
and 85 batches merged into 31. There were nine faults: four nodes lost power, one froze, one was wiped, a whole site was wiped, and
twice every node lost power at once.

**Every promise held**: 196 acknowledged ingests, 559 answers, and every node ready again after both total losses. Jobs' p99 after a
node's fault was 8 to 12 s.

- The wiped site was slow to become whole, though a node held only 7 MB: over four minutes, with a total loss of power in between. Splits
  and widened halos had made a great many tiny pieces. A drain and a split waited for that.
- After a restart, one core is not enough to start a JVM and answer pings: nodes took each other for dead for up to 20 s.
- Loading 557 MB of rain took 99 s, and 512 MB of temperature 54 s, on idle links of 1 Gbit/s. Whether the entry node's one core or the
  [pacing](../decisions/link-priority.md) was the limit is not known. Pacing has since learnt to discount a starved machine.

## Not done

- Refilling a site that holds much data, and so the budget for repair on a real link.
