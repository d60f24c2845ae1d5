# Bounding what one log entry costs

## The problem

A commit of 1.7 MB named one granule of 1 MB from 30,000 batches. Each batch's record copies the name, so applying it took 30 GB. It was in the log by
then: all 15 nodes died, and died again at each start. Commands were limited to 32 MiB, and we had taken that for a limit on their cost.

Reading every command for the same flaw found these. We reproduced the first three, and the rest are by reading.

| where | what grew |
|---|---|
| Parsing | Two bytes on the wire make an empty message of about sixty. |
| A commit | Names times batches. |
| Publishing the view | Every `collect` decoded every dataset again: 236 MB of garbage for an entry of 3 bytes. The fuzzer's counts showed this one. |
| Receipts | A tile named many times, times a receipt that names it many times; all the leaves of a split tile; a list of nodes for each tile. |
| A delete or a replacement | With the units and batches that were there, whatever its own size. |
| Collection, and forgetting jobs | A bounded number of rows, each of any size. |
| Splitting's and compaction's settings | Unknown fields were merged into the head, which every entry writes. |
| Retention | A time near 2^63 ms overflowed in every later confirmation, which refused all jobs. |
| The heap of every node | Datasets, splits, and the ids of all datasets ever dropped. |
| Repair and compaction | They read a page of up to 4,096 ingests, each of any size. |

## Options

| option | why not |
|---|---|
| A limit on each field | Costs are products of fields, and of the state. Limits low enough for every product refuse honest ingests. We keep a few, for their clear messages. |
| Catch `OutOfMemoryError`, or time the entry | Nodes would disagree, and replicas would part. |
| Try the entry at the proposer first | Twice the work, and the state may change before the entry's turn. |
| Spread a large delete over many entries | It must be atomic, so it would need range tombstones in every read. A refusal with a remedy will do. |
| **Metering**, as gas is in smart contracts | Chosen. |

Reads and writes of the store charge the budget by themselves, so a new command is metered without its author's doing anything. Only what is expanded
in memory needs a charge of its own. Parsing is charged by a walk over the wire format, before any object is made.

Refusing is wrong for upkeep: a `collect` that was refused would meet the same rows next time, for ever. So collection and the forgetting of jobs stop by themselves,
at a sixteenth of the budget.

## The size of the budget

It must admit the largest manifest that worked before. Processor time of applying one, in a heap of 640 MiB, single runs at a load of about 40 on 32 cores:

| manifest | before | after |
|---|---|---|
| One global step, 15 nodes, with packing; the last two means of 3,000 | 338 and 349 µs | 362 and 271 µs |
| 33 MB, 15 nodes: 9,396 global batches; then the same again, replacing it | 2.7 s, 2.6 s | 2.9 s, 3.1 s |
| 33 MB, 180 nodes: 2,090 batches; and again | 1.0 s, 1.1 s | 1.1 s, 1.2 s |
| One node, 100,000 global batches | 7.8 s | 7.5 s |

320 MiB is a third of the smallest heap, and scans [give way](parent-budget.md) to it. Parsing the receipts a batch at a time would lower it. A commit now
keeps its units' places in one array, not in a builder each, so that a million steps fit. We did not measure how many fitted before.

## The fuzzer

Jazzer follows coverage, but this bug lies on a path that every commit takes: only the sizes differ. So `LogFuzzTest` has mutations of its own, drawn from the
protobuf descriptors. It enlarges every pair of fields of a valid command of each kind (1,298 entries), and plays random histories with commands of up to 32 MiB (800 entries).
It bypasses the proposer's checks, counts bytes allocated and written, and compares two replicas.

With the budget and the limit on names taken out, the pairs die of the original bug at their 65th entry (`LENGTHEN commit.granules, REPEAT commit.batches`), and the histories
at their 190th, of 8 million empty receipts. Its bound on allocation, 32 GiB, is loose, since the last honest manifest above makes 24 GB of garbage. The small heap is the sharper test.

## The log's bytes

The log kept 20,000 entries and a checkpoint's worth more, whatever their size, and each replica kept 20,000 for its followers. At 8 MiB each, compressed,
that is 470 GiB. Both now also stop at 156 MiB, a mean of 8 KiB. Ordinary entries have a few hundred bytes, so they are kept for as long as before.

| option | verdict |
|---|---|
| Keep fewer entries | 20 would bound the bytes, and every restart would need a copy of the state. |
| Ask Ratis for a snapshot when the bytes are reached | It still preserves a fixed number of entries. |
| Limit the rate of large entries | Slows bulk loads, and only delays a full disk. |
| **Take checkpoints and purge ourselves** (`LogPurger`), on Ratis's thread that applies entries | Chosen. Ratis's own trigger is set out of reach. |

The price is that a node which misses 20 of the largest entries copies the state. RocksDB frees the space of removed entries only as it compacts.

## The log's backlog

We had bounded one entry, and took many for ordinary overload, which ends when its client leaves. An attack showed otherwise. On a grid of 2.4 million steps, it sent 300 deletes
of 100 bytes with a stale version, and gave each up after 3 s. Each was refused, but only after a walk of seconds over all the steps, and all were in the log by then. Three nodes
of 1 GiB had not served again 13 minutes later, and restarting them did not help.

| option | verdict |
|---|---|
| Check the version first, from the dataset's totals | They cannot tell whether the newer step is in the range. And a delete that exceeds the budget is as dear, and as repeatable. |
| Try the command against the proposer's state | The state may change before its turn, so 300 can pass and all be dear. Twice the work and the heap for honest ones. |
| One commit or delete in the log at a time | Bounds the backlog, but every small ingest waits behind all the dear ones. |
| Drop an entry whose caller has left | Not once it is in the log: nodes would disagree. |
| **A declared cost class, enforced by the meter, and a queue for each at the leader** | Chosen. It holds for every command and every state. |

This is a multilevel feedback queue: a command starts in a small class and moves up when it runs out. Each class is at least sixteen times the last, so failed tries waste little
work, but each costs a round of Raft. Only the count of steps decides an entry's outcome. The clock decides only how long the leader rests.

The meter misses two costs: RocksDB's walk over the marks of removed rows, and the walk over all datasets when one changes. So range deletes and changes to datasets have a queue of their own,
paced by the time that they really took. The price is that they go one to a round of Raft, federation-wide.

The same state and nodes, on four cores shared with other work, where one such delete took 5 s, and once 20 s with its wait:

| attack | outcome |
|---|---|
| The 300 abandoned deletes, twice | Jobs answered on all nodes 1 s and 8 s after the last request. |
| The same, and all nodes killed at once | They were up again in 10 s, and answered. |
| 300 deletes kept open for 50 s, beside five kinds of job on each node | No job failed, and the slowest took 6.8 s. Streamed ingests without retries did fail, on each node: a young attempt waits only 4 s. |
| The same, beside `trixel ingest` | 18 of 18 succeeded, in 1.1 to 6.5 s. |

`LoneCatalog` and the simulation propose everything in the largest class, so only tests with real Raft move between classes.

## Left open

- The queues are not fair among clients, so a flood of large entries keeps other large ones out while it lasts.
- Removing a node ends all its loans in one entry, which would be refused beyond about two million.
- A batch of over about half a million units is too dear to merge, so its hidden units stay on disk until all are hidden.
