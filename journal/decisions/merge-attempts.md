# One loop for the merger

## The problem

`ChunkTask` had grown to 539 lines, one fix at a time. A merge waited for a lost tile in two places, with and without memory, and a third record handed the wait from a cached try to its fetch.
The choice of mergers was spread over seven methods of two classes. Two faults were left in that code.

- **B36.** A job could time out behind a demoted merge, whose turn lasts 30 s or more. A demoted merge never gave way to a demoted job of its own user, even if nobody worked on it.
- **B145.** A quantile with `halo: exchange` that lacked a tile ended 45 s after its last progress, with a timeout of 15 s.

The cause of B145 was found by reading. The neighbours of a lost tile cannot be scanned either, since they need its halo. Each of their six holders takes a core, asks others and fails, and all that gave signs of progress, which held back the client's timer.
The merger's own timer only stopped new rounds of asking, and on a starved machine one round takes longer than the timeout. `StalledMergeTest` now has that case.

## The design

An attempt holds memory, and returns a `MergeOutcome`. `ChunkTask` is one loop over those. It waits for tiles by probes, for which a holder loads a tile but scans nothing.
That wait gives no signs, and is cut off at the timeout. Its clock begins again only if an attempt gets further than all before it.
`AheadChunks` wraps the same loop with a timeout of zero, and a fetch goes on from the outcome. `MergerPlacement` lists the mergers, and `ChunkDispatcher` has one table for their failures.

## When should an attempt that lacks a tile end?

| option | verdict |
|---|---|
| At once | The simplest. But a job with one group is one chunk, so a holder that lags for a second would waste minutes of scans, and their bytes between sites. |
| Only when others want the memory, as before | The whole wait may then happen inside the attempt, which needs a second timer. |
| **After as long as its work has taken, and at most half the timeout; sooner if others wait** | Chosen. It is the rule for renting or buying: at most half of the time is wasted. |

Only the last was built. Its cost is that a tile which is away for over 4 s may now make its chunk begin again on an idle node too.

## B36

| option | verdict |
|---|---|
| Shorter turns | Tried earlier. Two merges with long tiles stop each other for ever. |
| Every wait for memory counts as progress | By reading, two merges whose scans hang would take turns at waiting, and neither would ever time out. |
| **That, and a merge that nobody works on gives way to anyone, as one that lacks tiles** | Chosen. The hung merge then waits outside the line, on its own clock. |

A merge whose client does not read has no tile to wait for. It is preempted after 4 s, and that time doubles only if the client took a block, so a slow client finishes and a frozen one gains nothing.

The cost is that a long job waits, without a timeout, behind its own user's job that computes for days. It is a queue that moves. Other users' jobs get turns as before.

## What went wrong on the way

The first version timed the wait for tiles from the merge's last progress of any kind. But bands without tiles are sent at the start of every attempt, so the clock lost a little each time, and an existing test saw one scan too many.
Scans and the merger's own work now have a clock each (`MergeProgress`). An outcome also first carried its error, which then said "after waiting 0s" when a fetch took it over.
