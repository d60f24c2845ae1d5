# Taking memory back from scans

## The problem

An independent check submitted nine `radius` jobs on a fine grid, each of 4 million cells with all the others for partners. By their driving
cells they were small jobs, and each needed days. Cores are shared by user, but memory was kept until a scan ended. So they filled the small
jobs' reserve, another user's job of 648 cells (0.1 s before) got no answer, and nothing could cancel them. A slip in `km` would do the same.

## Options

| option | verdict |
|---|---|
| Class jobs by their pairs, not their cells | The density of a swath is not known beforehand, and the large jobs' memory would fill instead. |
| A cap on each user's memory | User names are taken on trust. |
| Let one more in when the line stands still, as `JobQueue` does | Memory then has no bound. |
| Interrupt the holder | Its core's thread runs on for a moment, and could touch the state of the next run. |
| **The holder gives way at its own pause points** | Chosen. It leaves by the same exception path as a task that cannot grow. |

Only the last was built.

## How it works

It is a two-level feedback queue, in `MemoryBudget`. Nothing happens unless the common line has stood still for 2 s, or a small job has
waited that long.

- A scan that has just sent its partial gives its memory back and queues again, which loses no work.
- One that has worked for 0.5 s on one tile is stopped, and demoted. It scans that tile again, and is not stopped until its next partial, so it
  ends in the end. Demoted scans together get half of the common memory, and none of the reserve.

The 0.5 s are counted between pause points, at most 10 ms for each, since an ordinary scan that waits long for a core must not be demoted.

With the same nine jobs running, the small job was answered in 2.5 s (one run, on a busy machine).

## What a second check found

With 200 such jobs the node was locked out again, for three reasons.

- **Caches.** Each scan's search caches were held softly, outside the budget. Twenty scans kept 520 MB, and the node spent most of its time in full
  collections. We guessed that clearing soft references sooner (`SoftRefLRUPolicyMSPerMB=10`) would do; it changed nothing, since all were in use.
  Caches now share a pool as large as the scans' budget (`CacheAllowance`), and 190 MB were live.
- **One preemption every 2 s.** Each restarted the clock of the standstill, so a job behind 30 others waited 32 s. Small jobs now go by their own wait.
- **Submitted jobs took all places in the queue.** A node now computes only a few of them ahead at once.

With 830 submitted, the small job took 0.3 to 2.6 s in six tries. Seven such jobs with long outlines then held all the memory for plans, so
jobs that are computed ahead now get a sixteenth of that at their entry node. Others are computed when they are fetched.

## What is left

[The fix of B36](../bugs/b36-merge-memory-no-timeout.md) has since dealt with both of these.

- Merges are not preempted. They hold memory while they wait, and starting one again wastes all its scans. Work done ahead for `submit` now gives
  up a chunk after 10 minutes without progress (`AheadLimitsTest`). A waiting client can hold a merge for as long as it likes.
- An honest tile that takes over 0.5 s, and is demoted, can wait behind endless ones.
