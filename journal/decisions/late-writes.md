# A write that was given up on overwrites nothing newer

## The problem

A commit can wait for any time: in a frozen node's socket, or in a proposal that a partition holds up. Its client times out, the user
ingests a corrected file and is told that it is saved, and then the old commit arrives and replaces it. We had documented this as a limit. A client
that fails does try to abort its attempt, but it fails just when the catalog is out of its reach, and a killed one tries nothing.
Deletes and drops had no abort at all.

## Options

| option | cost | why not |
|---|---|---|
| A deadline in the request | None | Needs clocks that agree. The log's own clock stands still without a leader, which is when requests wait. |
| Each commit aborts the open attempts on its units | A log write before every ingest, to declare them: one more round trip between sites | Honest concurrent writers would abort each other, and cut again. |
| Order writes by when they began | None | A long ingest would be acknowledged, and yet be invisible under a later short one. The contract orders by version. |
| **Optimistic concurrency control** | 8 bytes a request; a version in each unit's row; a row for each delete | Chosen. |

A write names `seen_version`, any version that existed before its client last asked. The state machine refuses it if a unit that it
would replace or remove is newer. The attempt stays open, so a client that is still waiting only asks again, and cuts nothing anew. A stale version
is safe, and costs one more try. The client has one already from the ping by which it chose its node, so the usual path gains no round trip.

## Details that took thought

- **A delete of nothing counts.** A user who deletes after a failed ingest expects the cells to stay away. So each delete leaves a tombstone.
  One "last delete" for each dataset would have been simpler, but a rolling window that deletes each second would starve a distant ingest.
  A commit reads at most 1,024 tombstones, and is refused unread beyond that.
- **Deletes do not conflict with deletes**, since they commute.
- **A merge keeps each unit's version**, or compaction would hide a write from the check.
- **A drop** conflicts with any later ingest into the dataset, and with a later drop and creation of its name. A dataset that is ingested into
  several times within every round trip therefore cannot be dropped until its writers stop. We prefer that to losing an acknowledged ingest.
  A late drop can still remove a first, empty dataset that was created after it was sent, since a creation has no version.
- **It is lock-free, not wait-free.** Of rivals for one unit, one wins each round. A distant client can lose to a near one that rewrites the same
  unit without a pause, and then exits with 3. We have not measured how fast the near one must be.

## Would the tests notice?

The simulation's oracle got the new rule, and 300 schedules passed. That showed little: in all of them, only 2 changes took effect after their
client had gone. A directed step now holds a write until its client is dead and a newer one is acknowledged. In 300 schedules it saw 38 refused, and with
the check removed, 3 of the first 60 schedules fail.

## Writers that misbehave

An independent check with a bare client got two wrong outcomes. We had assumed that a client uses each id once, and speaks only when asked.

**A reused id** was acknowledged with the first request's version, and did nothing. Each id is now kept with 8 bytes of a SHA-256 of its request
(`Fingerprints`). Keeping the request itself would cost up to megabytes, for good. The fingerprint leaves out what honest tries change: the timeout,
`seen_version` and receipts. A creation could not be compared with the stored dataset, whose halo changes and which may be dropped, so it has a row of its own.
A drop has nothing but its name, which was part of its key already. `earlier_attempt` is checked against the dataset alone: to compare more,
a client that fails over would have to send all its cells again just to learn that they had committed.

**A `commit` that was sent twice** to a frozen node answered the second `staged` too, and overwrote a newer ingest. It now echoes the version
that `staged` names. A counter would stop the accident as well, but can be sent ahead; the version is the very thing that the client must have seen.
We refuse a stale echo, and do not skip it, so that a client which never echoes fails at once.
