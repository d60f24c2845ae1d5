# B915 and B893: an independent attempt to break the fixes

The check read [the change](b915-leader-counted-a-copy-it-lacked.md) beside the sources of Ratis 3.3.1, and ran directed histories on one real voter with two simulated peers. It found no fault in `FlushIndex`, and two elsewhere. Another check, made at the same time, found the first of them too, and a third that this one missed.

## A voter that stood early overwrote its own committed entries

This came with the change, since `EarlyElections.stand` had never acted before.

Ratis checks an append's term under the server's lock, and adds the entries after releasing it. If the voter was a candidate, it waits in between for that election's thread, which waits for a silent peer until the election's timeout. Ratis's timer does not fire while an append is outstanding. `stand` did.

1. The voter has entries 0 to 3, and asks for pre-votes. One peer is silent.
2. The old leader's append of entries 4 and 5, of term 5, passes the check and waits.
3. The voter stands again, wins term 6, and commits its own entries 4 and 5.
4. The append goes on. It replaces those two, and is acknowledged to the old leader in term 5.

That is what the run showed: a leader of term 6 with a commit index of 5, whose entry 5 had gone from term 6 to term 5. The test calls `stand` with no minimum silence. A node waits at least 1.1 s, which is well within a starved voter's election timeout of 3 to 6 s.

`stand` now does nothing while Ratis counts an outstanding append. Both checks came to that same fix. Taking the turn of `SerialRpcInterceptor` would also do, but that lock would have to be shared and ordered with the server's. The cost of the choice is that a voter with a slow disk lets another stand first.

## Overruled entries survived under a checkpoint

This is older than the change. A copy may end just before the leader's first entry, and the voter's overruled entries then end at the same index. Ratis purges them only at the leader's next notice. After a restart in between, `LogFiles` kept them, since it compared only indices, and the leader's entries followed on them.

The run showed that log. That the voter would later, as a leader, send those entries to a peer that lags was only read. `LogFiles.prepare` now drops the segments up to a checkpoint whose term differs from the entry's.

Both tests are in `ReplacedEntriesTest`, and both failed before their fixes.

## What held

| suspicion | how | result |
|---|---|---|
| An append's truncation fails, and Ratis ignores that | run | Nothing is acknowledged, the index stays low, Ratis closes, and the voter restarts on a sound log. This check missed that a log which has failed acknowledges replacements without writing them. `ReportedIndices` now refuses those. |
| A stop among a truncation's deletions leaves a gap | read, and run once with the first deletion failing | A wrong guess. Ratis lists the segments out of order, but sorts them and deletes from the end. |
| Two truncations are queued at once | read | The second message waits for the first. The index would stay below both anyway. |
| `updateSnapshotIndex` passes the cap | read | A notice is let in only when the log is synced, and otherwise the index is that of a durable checkpoint. |
| Power is lost just after a truncation | read | The shortened file is not synced. But its new name says where it ends, the folder is synced before any replacement is acknowledged, and `LogSegmentFile` ignores what lies beyond. |
| The watchdog deposes a leader that is truncating | read | Only after 10 s without progress, in which that leader could commit nothing. |
| Early elections in seat changes and copies | read | A voter that awaits a copy names no leader, so it does not stand. Nor does one without a seat or below its floor. A refused one waits a whole silence again. |
| `FlushIndex.install` at a failed start | read | It comes after the checks of the log, and each start has a new index. |
| The order of locks | read | No other lock is taken under the index's monitor. |

**Left open.** The folder is not synced between a snapshot's truncation and its checkpoint. A file system that kept the later renaming and lost the earlier would bring the overruled tail back. Journals that keep the order of renamings do not. No power loss was simulated.

## A check of the change to `LogFiles.prepare`

A third independent check tried to make the new deletion lose something. **It found no history in which a needed entry goes, or in which the log is refused.** It found one that costs a seat, which is not mended. The runs called `prepare` and `VoterStates` on hand-made files. No voter was started, so all that is said of Ratis was read.

| suspicion | how | result |
|---|---|---|
| A crash between two deletions | run | 1,472 cases: every division of six entries into segments, every checkpoint, the same or another term, the last segment open or closed, and every number of deletions already done. Each gave the expected entries, and so did a second start, with all six acknowledged. The entry that shows the mismatch is deleted last. |
| A sound log differs from the checkpoint after `recover` or `recover --from` | read | A seat that has a log is given up before the founding checkpoint is written, so that checkpoint never lies over an earlier group's entries. |
| The same after an upgrade | read | The checkpoint has always had a term, which is that of an applied entry. No older release's folder was tried. |
| A segment straddles the checkpoint | run, and read | It is kept, overruled entries and all, as before. No history leads there but the lost renaming above: the log is truncated before the checkpoint is written, and Ratis begins a segment at each new term. |
| `recover` or a replay needs the deleted entries | read | The replica is synced before the checkpoint is written. If it is lost later, `LogReplay` already refused a log that lacks the checkpoint's entry. `recover` can no longer use such a log's sound beginning, as after any purge. |
| It votes with the shortened log | read | Ratis takes the checkpoint for the last entry of an empty log. That covers every committed entry that was deleted. |
| The disk reads as less than its mark | run, and read | It does if the overruled term is the higher one. See below. |

**Left open: a sound disk can be taken for an old copy.** Say that the log ends with entry 8 of term 5, and the checkpoint is entry 8 of term 4, which a leader of term 6 has committed. The mark keeps term 5, since it is written from the reading made before the deletion. Afterwards the disk reads as term 4, and `VoterStates.covers` is false, where it was true before the change. If Ratis starts once more before an entry of term 6 arrives, `DiskTrust` will call the disk rolled back, and the node will ask for a new seat. Nothing is lost, and a quorum without this voter has held an entry of term 6.

The fault's kind is older. The code before the change gave the same result for a log that ends before the checkpoint (run), and Ratis's own purge after a copy should too (read). A cure for all three would lower the mark to the checkpoint before a copy replaces the log, and keep the next start from raising it again.

**Also left open.** The mismatch shows only while the checkpoint stays at that entry. Overruled entries that an earlier release kept, or that a purge failed to delete, go unnoticed once the checkpoint has moved on.
