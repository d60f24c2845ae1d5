# The thresholds by which a node shares its cores, memory and links

[The manual](../../docs/operations/overload.md) says what users see at each limit. Nobody can set the thresholds behind that, so they are here instead, as of release 0.4.0.
The reasons are in the pages on [overload](overload.md), [admission control](admission-control.md), [the parent budget](parent-budget.md) and [links](link-priority.md).

## Jobs

Each node shares its cores and memory equally among users ([how](../../docs/design/architecture.md#scheduling)). The token says who [the user](../../docs/operations/users.md) is. Those who use the federation's own token are
one user, whose share is divided equally by `TRIXEL_USER`, or else by the login name.

**Which node.** A client calls the first node in `TRIXEL_URL` that answers. If four other clients are using that node, it takes a less crowded one of the same site,
so all users of a site can share one list. List the nodes site by site, and your own site first, as `SITE.env` does.

**New jobs.** The node that a client calls coordinates its job. It lets 4 to 64 jobs a core begin at once: more while they answer within a second, and fewer while they do not.
The others wait their user's turn. A `run`, `submit` or `explain` that would wait for over 3 s is [refused at once](../../docs/operations/overload.md#too-many-jobs), unless it is behind fewer than 8 jobs of other users
and 32 of its own. One whose client has been trying for 10 s or more, at any node, may wait behind up to 64 jobs of other users, so that newer jobs do not starve it.
A large job leaves this line as soon as it is confirmed.

**Job queues.** A coordinator also limits how many confirmed jobs it runs and queues:

| at each coordinator | large jobs | small jobs (up to 120 million cells) |
|---|---|---|
| Running | 4 a core, at least 8 | 32 a core, at least 64 |
| Waiting | 1,024, and 256 for one user | the same |

`--timeout` is an idle timeout: a job waits in the
queue for as long as the queue moves. If no job has started for 10 s, the node admits one beyond its limit, so that very long jobs or
frozen clients do not block the rest. Only a timeout shorter than that can therefore end the wait. When a queue is full, the client
tries again until its timeout. In both cases it fails with `OVERLOADED` (exit status 3).
The same holds for every later wait: a job makes progress while it computes, or waits for cores or memory that other jobs are computing with.
A job that only holds memory must give it up. Jobs whose single tiles take long have turns at the memory, even those of one user.

A command ends when it has made no progress for its timeout and 5 s more (up to 15 s if it or its node is short of processor time), and says what it waited for.
Failing over to another node does not restart the timeout. The time spent doing lost work again, such as sending an ingest's cells, is not waiting,
unless the same node or site has wasted it before.

A full queue refuses a `run`, usually before the catalog has recorded it. It never refuses a `submit`, whose job is then computed when it is fetched.

**Cancelling.** Ctrl-C, or the end of the client, cancels a `run` on every node. [`trixel cancel`](../../docs/operations/users.md#jobs) stops any job. A chunk of a submitted one
that makes no progress for 10 minutes is left to be computed when it is fetched.

**Idle sites.** A job that would keep its site busy for half a second or more, and whose result has several chunks, has up to an equal share of them computed at each other site that is idle.
That shows as `cross_site.result` bytes. It needs 25 cells for each byte of the result, a result within half of `max_cross_site_bytes`, and no stages.

**Busy sites.** A site is busy when four or more large jobs are under way there. They then divide one chunk for each core among them, and each keeps at least two under way.
Small jobs are not held back, and a job speeds up again within seconds of the others' end. A result is fetched from many nodes only if it has 64 MiB for each of those jobs.

**Site offload.** When a site is busy, and another has under half as many large jobs, chunks are computed at that site.
They show as `cross_site.result` bytes. This is only for `run`, for large jobs with at least 100 cells for each byte of
their result, and within half of `max_cross_site_bytes`.

**Scans at all sites.** A small job that is expected to keep all its site's cores busy for 0.4 s or more, such as a `nearest` join of tens of millions of
cells on a few nodes, is scanned at every site. That shows as `cross_site.partial` bytes. Jobs with quantiles, `trixel` joins,
exchanged halos, fine groups over a long time or results of more than a few megabytes stay at their site, and so do submitted ones.

A long job with a small result, such as a mean map of ten years, is shared among all idle sites too. It stays at its site if it is submitted, groups by trixel, or has quantiles, stages, running values or exchanged halos.

## The heap

[Jobs](../../docs/reference/jobs.md#memory), [requests](#requests-and-connections), [streamed ingests](../../docs/guide/streaming-ingest.md) and
[cutting](../decisions/maintenance-rules.md#memory-for-cutting-compacting-and-copying) have pools of their own. A parent budget (`ParentBudget`) bounds
their sum, like Elasticsearch's parent circuit breaker. Each pool has a small guaranteed minimum, and borrows the rest from the parent ([why](../decisions/parent-budget.md)).

| what | of the heap | when it is full |
|---|---|---|
| Each pool's guaranteed minimum | 1/32 to 1/4 of that pool; 115 MiB of 1 GiB in all | The pool borrows. |
| The minimums of repair: for arriving copies and halo supplements, and for serving, cutting and compacting | 36 MiB each, which is the largest copy | Likewise. |
| All that pools borrow, with the catalog's datasets, splits and current entry | 0.5 | Work waits for up to 15 s, and then fails with `OVERLOADED`. Scans give way to the catalog. |
| Of that, what is held while waiting for others: merges, plans, clients' requests, streamed ingests, arriving copies | 0.3 | Likewise. The rest is left for scans, parsing and cutting. |

In 1 GiB that is 187 MiB of minimums and 512 borrowed, which leaves 325 for caches and garbage. Encoding and verifying a piece has no minimum. It borrows
the piece's size, and as much again or up to 64 MiB: 6 (18 for points) and 128 times the piece's header.

Up to 1/16 of the heap caches the matches of recent `nearest` joins between swaths, and is freed if memory runs short.
A federation whose datasets and splits are near [their limits](../../docs/operations/growth.md#limits) needs more than 1 GiB to run the largest jobs.

## Requests and connections

Admission control limits the memory that callers can make a node hold, in proportion to its heap. The figures are for 1 GiB. A request that finds no room waits,
unread, for as long as its queue moves; after 15 s of standstill it fails with `OVERLOADED`, and the client tries elsewhere.

| what | limit | beyond it |
|---|---|---|
| One request | 33 MiB for a job, 8 for a slab or a dataset, otherwise 1 | `LIMIT_EXCEEDED` |
| Its lists, once parsed | 128 MiB | `LIMIT_EXCEEDED` |
| Requests of 32 KiB or more in flight | 64 MiB of slabs, 32 of job texts, 16 of others | They wait |
| Calls that ask every node | 64 of `status` or 8 of `map`; 64 widenings and splits | They wait |
| A request that others wait for | Must arrive at 256 KiB/s, after 3 s | `OVERLOADED` |
| Clients' open calls | 2,048, and three quarters of them on one connection | `OVERLOADED` |
| Replies of 32 KiB or more that are being serialised | 32 MiB | They wait |
| Clients' unread requests and replies | 256 MiB | The connection with most is closed |
| Clients' connections | 2,048, or a quarter of the open-file limit; idle for 15 minutes | The oldest idle one is closed |
| Connections without a token or certificate | 1,024 on each port, or a sixteenth of that limit; for 30 s | The oldest is closed |

A connection that is closed to make room is from the address that has the most. Compressed requests are refused. Give a node
at least 16,384 open files (`ulimit -Hn`). It closes its data folder to other users as it starts; do the same for its log.

## Links

Links between sites need no setting, since nodes use delay-based congestion control. When a link fills, nodes see the round trip grow, and slow repair first, then ingests,
then jobs. They give way to other people's traffic too, down to 0.5, 2 and 4 Mbit/s a node, or less at a site of over 60 nodes. For this each node pings three
nodes of every other site: up to 20 times a second while it sends there, and every 8 s otherwise. A node whose traffic has been held back for much of a minute says so in its log.

A router that queues fairly, or has a buffer of only a few milliseconds, shows no such growth. The catalog and small jobs
do well there anyway, but repair competes with ingests. Set `repair_mbit` to half of what such a link carries.

## Too many jobs

When jobs arrive faster than the federation finishes them, it goes on finishing as many as it can, and refuses the rest with `OVERLOADED` (exit status 3). The message says
in how many seconds to try again. A refused job was not started, and costs the catalog nothing.

- The user with the most jobs waiting is refused first, so one user's script does not take the others' shares.
- A client retries by itself, after the time that it was told, until its timeout. It first tries another node of its site.
- Retries have a budget. One client may make 256 in a burst, and after that two a second and one for every two successes. Further refusals reach the program at once.
- A new job is let in if its wait is expected to be a few seconds, so the queues are empty soon after the load ends. It then waits [as long as its queue moves](../../docs/operations/overload.md).
- A job whose client has been trying for 10 s or more, at any node, may join a longer queue, so that newer jobs do not starve it.

## Too many requests

A caller that sends more calls, bytes or connections than [a node allows](../../docs/operations/overload.md#requests-and-connections) waits, or
is refused with `OVERLOADED`.

- Whoever has a token can keep a node so busy that other clients wait or are refused. Pings and the catalog's calls always
  get through.
- Each kind of work has a budget of memory, and all of them draw on [a parent budget](../../docs/operations/overload.md#the-heap) of half the
  heap. When that is full, large work of every kind waits or is refused, and small jobs go on within a guaranteed minimum.
- Calls from other nodes have minimums too. A full node of 1 GiB still takes 8 MiB of relayed pieces at a time, 4 MiB of
  requests for jobs, 4 MiB of requests for repair, and any request under 32 KiB.
- Repair always has 36 MiB on both nodes, which is enough for any one piece. A halo supplement of over about 18 MiB, or a
  compaction or split that needs over 36 MiB, waits for the parent budget.
- The catalog never waits for memory. A large log entry overdraws the parent budget, and other work gives memory back. The
  budgets are estimates, and leave out the Raft library's own buffers.
- A stranger who opens over a thousand connections during one client's handshake, from that client's address or from as many
  different ones, can keep the client out for as long as this goes on.

## Expensive writes

Every node applies every entry of the catalog's log, so an entry may take only [bounded work and heap](../../docs/operations/growth.md#limits).
One that would take more, or is malformed, is refused by every node alike.

- The largest entry holds up the log for up to about 8 s of a core. The leader admits entries
  [by cost class](../decisions/maintenance-rules.md#cost-classes), so many expensive requests delay the log no more than one does.
- While a client keeps sending them, jobs and small ingests wait behind one large entry at a time. Other large writes, such as
  compactions and range deletes, queue behind that client, and may time out.
- A node that applies entries at less than half the leader's speed falls behind for as long as the flood lasts.
- A client can use up the room for datasets or for large jobs, and an operator the room for splits. Further ones are then
  refused, and everything else goes on.
- A voter's log takes at most about 480 MiB of disk. The catalog's state grows with what is ingested.

## Jobs that need too much memory

A job charges what it allocates to a budget first. A job that [cannot fit](../../docs/reference/jobs.md#memory) fails with `LIMIT_EXCEEDED`, and is
not retried. Long jobs give their memory up for short ones.

The charges are estimates. One that lets a job stop a node is a bug, against which there is a second defence. A node that runs out of memory tells its peers which jobs it was
running, and a job that was running when two nodes did so is stopped.

- A job that only ran beside the culprit is stopped too, but `result` tries it again from 10 s after the last crash. Once a crash
  names it alone, or after two more crashes, it must wait 10 minutes, and six times as long for each crash during its further tries. Submitting it again gives it a clean record.
- A job's scans run on many nodes at once, so such a bug may stop them all before any report arrives.
- A node that is killed, also by the kernel for lack of memory, reports nothing. Such losses never count against a job.
- Nodes remember the last 64 crashes for a day, in memory.
- To report, a node must have been started by `./trixel node` or `./trixel cluster`, and be able to start another JVM of 128 MB.
- A job needs 8.5 kB for each granule that overlaps its times and spans more than three time buckets. So a dataset can have
  about 7,500 long tracks at one time. Beyond that, cut the files by time.

## Background work

Repair, compaction and the other walks over the catalog and the disk take their work in pages of a fixed size, however large
an ingest was.

- A node widens the halos of three datasets at once, and the others wait.
- A node estimates the splits of four tiles at once, so asking for many delays automatic splits.
- A halo supplement of over 64 MiB is not stored. Each job that needs it fetches it, and must have the memory for it.
- A node's log is rotated only if `TRIXEL_LOG_FILE` is set.

## Exports

Users take turns at a node's memory for exports. A slow client gets small portions, and so holds little. One that stalls for 3 s while others wait loses its turn, and asks again by itself.

## Full disks

Pieces and cached results leave [a reserve](../../docs/design/architecture.md#failures) on each disk for the catalog. Once the voters that have
more room than that are no majority, the catalog limits what clients may add, until there is room again.

| request | while the disks are full |
|---|---|
| An ingest's commit, a new dataset, a wider halo, a job of 32 KiB or more | Refused |
| Smaller jobs | Go on until they have added 1/16 of the reserve: 64 MiB, or some 70,000 ordinary jobs. Then they go on as older ones expire. |
| Deletes, renewals of leases, aborts of ingests, drops of datasets that do not exist | Go on until each kind has used 1/64 of the reserve: some 45,000 requests |
| Real drops, cancelling a widening, retention, collection, compaction, repair, changes of members, fetching a confirmed job | Go on |

A refusal is `DISK_FULL`, and says how to make room. The client tries again until its timeout, and then exits with 3.

Stages take at most three quarters of the room above the reserve. They and cached results are dropped when pieces need it, and are computed again if they are wanted.
A user whose stages need at most a quarter of their room gets it from those who hold more.

While only a few voters are full, jobs of 4 KiB or more share 1/16 of the reserve, and everything else goes on. A voter that
uses up its whole reserve stops voting until it has room, and keeps its seat. The reserve of a disk under 4 GiB may not hold
the log.

## Full links

A link between sites goes to the catalog, jobs, ingests and repair, in that order. This decides only how long things take.

- A lower class is slowed, and never stopped. Each node may always send 4 Mbit/s for jobs, 2 for ingests and 0.5 for repair, or less at a site of over 60 nodes.
- The order rests on seeing the link's queue. Where a router [shows none](../../docs/operations/overload.md#links), only `repair_mbit` holds
  repair back.
- A round trip does not tell which direction is full, so traffic also gives way to a higher class that flows the other way.
- Nodes that all start to send at once can overfill a slow link for a few seconds, and overloaded nodes give way later.
- A widened halo travels in the class of jobs while it is gathered, and in that of repair when it is copied.
