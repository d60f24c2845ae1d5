# Cheaper calls and tiles, and early work that survives a commit

On 333 nodes a site, a chunk makes a call for each tile, and a small job a call for each node. A prototype put a call at 0.5 ms of processor time
and a tile at 0.26 ms. The targets were 0.2 and 0.1, with fairness kept. **Neither is shown to be met.**

## Early work

Any commit between a job's speculative start and its confirmation voided the work. At 5.6 commits a second that raised scan calls by 56%.

The view now keeps, in memory, the dataset and the times of each of the last 1,024 versions (`RecentChanges`). The work stands unless one of those meets the job's `ReadSet`:
its datasets, and its times widened by its joins' reach and three days. A version that says nothing counts as changing everything: a drop, a restoration, an upgrade, or one that came by a copy of the state.
A bulk ingest counts for all of its dataset. The client is told the confirmed snapshot, whose cells are the same.

| hazard | why it is none |
|---|---|
| Rights, drops and limits | They are checked against the confirmed record before any frame leaves, as before. |
| Splits, moves and compaction | They take no version, and never voided the work. |
| Collection | The record pins the same cells, but not the guessed version. If that expires under the work, the search is refused, and the client resumes at the confirmed one. |
| Signs of progress | The guess has a share of its own, so the coordinator follows both. |

Rejected: having the log accept the guessed snapshot, which would report a version older than an acknowledged one; and comparing the batches at both versions, which lists ten years twice.

## Where a call's time goes

Three nodes of one processor each ran a map of 128 tiles, once as usual and once with a call for each tile, one after another to each holder. The difference is the cost of a call at both ends, with
the scanner that each call sets up. The machine had a load of 20 to 130 on 32 cores, so threads woke with cold caches, and a call cost 1.3 to 3.1 ms. Only ratios and wake-ups mean anything.

A call woke threads 24 to 32 times. By a sampling profile of all threads, sockets, TLS and HTTP/2 took a quarter of that job, and parking and waking threads a sixth. The rest was flat.
In JDK 25 every timed wait of a virtual thread wakes the pool's timer thread twice, to set and to cancel, and a call had three such waits or more.

| change | gain by itself |
|---|---|
| `DelayTimer`, whose alarms wake no thread, for the quiet call, the first sign of progress and the silent request. No thread for signs unless a call lasts a second. No request for more replies after the first. | With the next row, 32 wake-ups a call became 15, in two rounds in turn. A call took 2.7 and 2.0 ms, against 3.1 and 2.8. |
| A node's `Scan` and `Merge` pass their interceptors on the socket's thread (`CallExecutors`). | Not measured apart. |
| Tiles share a turn on a core by the time that the last turn took, up to 2 ms, and no longer by their cells. One zone-map filter serves all tiles, and a step's visibility needs no search. | A job of about 600 small tiles took 165 and 159 ms, against 191 and 203, and woke threads 430 times, against 840. |

Each slice still goes through the `CpuScheduler`, which is unchanged.

## What was not done, and why

- **Scanning on the caller's thread.** It would save two or three of the remaining wake-ups. But a virtual thread has no processor clock, which both the load of tiles and a node's slowness are measured by, and no priority.
  A pool of platform threads for scans would need a second path for when it is full.
- **A cache of parsed jobs.** Planning anew costs a holder about as much as a call, two thirds of it in binding. But jobs seldom repeat their text, and a holder plans each only once.
- **The last reply and the trailers in one write** should save a wake-up at each end. The handler would have to say which reply is its last.
- A call of 0.2 ms probably needs one lasting stream between two nodes, in place of a stream for each call, and a scanner that is not built anew.

## Wrong turns

Turns were first sized by time alone. Their tiles are in memory together, so a job that fitted tile by tile could be refused, as a schedule of the simulation showed.
A turn now also stops at 2 MiB, and a lane that is refused memory in a shared turn goes on one tile at a time.

A cancelled call first interrupted its handler from a new virtual thread, so as not to hold up the socket's. The simulation cancels calls from its own thread, so that new thread ran outside it,
and schedules died at random with no message. The hop is now in `AdmittedCall`, which only real sockets pass.
