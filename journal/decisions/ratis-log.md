# Ratis's log: a writer out of step

While 180 machines founded a federation, one voter's log failed with `lastWrittenIndex == 7` at entry 14, and Ratis was restarted. Ratis
3.3.0 is the latest release, and we found no report of this. Reading its source gave the cause, and three more faults beside it.

## The cause

We first suspected appends that race past `Turnstile`. The clue was elsewhere: every request in the voter's log says `initializing? true`,
which a leader says only to a newcomer.

1. The leader's thread for that voter, its log appender, fails. Ratis starts another, which takes the voter for a newcomer.
2. Every newcomer is told to install a snapshot, whatever its log holds. A voter that has a checkpoint declines, but the first
   checkpoint comes after 20,000 entries. So this happens in a young federation.
3. Our snapshot is the replica's index, here 7. The log held entries up to 13.
4. Ratis moves its writer back to 7, but keeps entries 8 to 13 in the log. They were not skipped: the writer forgot them.
5. Entry 14 fails the writer's check. If the leader sends from 8 instead, `Turnstile` waits in vain for those to be synced.

`SnapshotNoticeTest` plays steps 2 to 5, and before the fix gave the very message. Another case fails a real leader's appender; with no voter
to spare, the catalog then took no write for the test's 90 s. **Step 1 is inferred**, since no other path that we found makes a first voter a
newcomer. The leader's log was not kept, so why its appender failed is unknown; none did by itself in our tests. ([One cause](../bugs/s7-appender-ended.md) was found later.)

**This fault acknowledged nothing that was not on disk.** Writes that Ratis drops from its queue are never answered, entry 14 and later ones never
were, and `Turnstile` refuses repeats of unsynced entries. Without `Turnstile`, Ratis would have acknowledged those.

| option | verdict |
|---|---|
| Always decline | A voter behind a purged log would never catch up. |
| Wait until the replica has passed the log's end | Those entries may need this very voter to be committed. |
| **Decline if the log has the leader's first entry; else drop the log from there, and install** | Chosen. It is the Raft paper's rule. The request waits until the log is synced, since Ratis empties its queue. |

## Three more faults

Each has a test that failed before its fix. None has been seen outside tests.

**Entries could be acknowledged before they were synced**, after a truncation. Ratis remembers up to which index it has synced, and does not
lower that when it truncates. So a new leader's entries counted as synced at once, if another append was queued behind them. In
`RacingAppendsTest` a voter acknowledged entry 9 with none synced. The sync follows within milliseconds; a loss of power just then would have cost one copy
of a committed entry. `Turnstile` now holds further appends until the first sync after a truncation (`TruncationWatch`). Holding back every reply until the flush index
covers it would be more general, but would put a wait on the path of every write.

**Closing could hang for ever.** Ratis takes the log's lock, and then waits for its cache eviction thread, which may want that lock. The
test above met this by chance, twice in two runs. A voter that is restarted while it catches up would have stayed down. That thread is now
ended first (`CacheEviction`, `ClosingVoterTest`); it can only be found by its name.

**A dead voter was never replaced**, if its leader took it for a newcomer. A change of seats waits for all newcomers, so it fails, and Ratis then
drops them all: it sends that voter nothing more, and no longer reports its silence. A leader that finds a seat dropped now passes the lead,
since a new leader starts afresh (`Seating`, `DeadVotersTest`).

## A fifth, met on four cores

With 15 nodes starting on four cores, four leaders came and went within seconds, and one voter then never took another entry, however often its Ratis was
restarted. It had led for a moment, so its log held only an entry 0 of its own term. The next leader went back to the start, and its heartbeat there has no
previous entry. Ratis takes "none" for index 0, and so committed that stale entry. From then on the voter refused the leader's entry 0 as already committed,
and all later ones as not following it. `CommitIndexGuard` lowers the commit index of such a request to the entries that it carries. We inferred this from
the two logs' files and Ratis's source; `CommitIndexGuardTest` plays it, and failed without the guard.

## A sixth, from an independent fault check

A node was wiped while it was being given a seat, along with six voters. No seat was filled for 320 s, until the clients paused. Ratis looks for a silent
newcomer only when its queue of events falls idle, which a busy log prevents, and meanwhile refuses other changes and transfers of the lead. A leader whose
newcomer has been silent for 15 s now steps down (`Seating`), which costs an election. The check's own script then mended in 17 s under load, where it had not
in 60 s, twice. A first test on real processes passed without the fix too, probably since the newcomer answered before it was wiped; `DeadVotersTest` mutes it instead.
The test on real processes stays in `test_dead_voters.py`, as a general fault test.

A review then found two gaps. A step-down that failed was not repeated; it now is, until the change has ended. And Ratis waits for ever for a newcomer that
answers heartbeats but never catches up. That takes a timeout, and something that keeps the next leader from choosing the same node.

| option | verdict |
|---|---|
| Wait for as long as the newcomer makes progress | The leader sees none during a copy of the state, and one that is slower than the log always makes some. |
| **A timeout of two minutes** (`SeatChange`) | Chosen. The copy and the newcomer's log outlast the election, so an honest but slow one goes on from where it was. |
| The leader remembers who stalled | Its successor does not know. |
| Record it in the log | A new command and new state, for a hint that may safely be lost. |
| **The leader tells the newcomer, which declines seats with exponential backoff** (`SeatOffer`) | Chosen: 1 minute, doubling to 16. It must answer to be chosen, so it can say so. |

With either part removed, the new case in `DeadVotersTest` found the seat still empty after 90 s. A node that never catches up, and is the only candidate, still holds up other
changes for 2 minutes in every 18, and costs an election each time. A failed step-down is tested only with a stand-in for Ratis (`SeatChangeTest`).

**Check all six again with every new Ratis.**
