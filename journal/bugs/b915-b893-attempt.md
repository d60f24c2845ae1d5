# An attempt to break the fixes of B915 and B893

An independent check read every use of the flush index in Ratis 3.3.1 against [the invariant](b915-leader-counted-a-copy-it-lacked.md), and compared an early election with what Ratis's own timer does.
The index itself held. Two things beside it did not.

## An early election overwrote committed entries

Ratis accepts an append under its lock, waits for the threads of the voter's former role, and only then logs the entries, with no second look at the term. A candidate may wait there for a whole election timeout.
Ratis's timer does not fire while an append is outstanding. `EarlyElections.stand` lacked that condition, which did no harm while it never acted.

The test held a deposed leader's sending thread, and let the voter stand. It won term 6 and committed entry 2. The append of term 5 then cut its log back to entry 1, and was acknowledged, while the voter went on leading.
`stand` now waits as the timer does. A true flush index could not have helped: the entries were on the disk until they were replaced.

## A failed log acknowledged entries that it had skipped

A voter had entries 0 to 13, and could not delete the segment from 5 on before a snapshot. Ratis then skips every task, but reports success for those that end before entry 13.
`SerialRpcInterceptor` let the next append in, since the flush index had reached the end of the shortened log. Entries 5 to 9 were acknowledged with a flush index of 4. The window lasts until Ratis is started again.

| option | verdict |
|---|---|
| Refuse appends while a truncation is unfinished | Not built. By reading, a deposed leader's own write can still fail after the append was let in. |
| **Check each acknowledgement against the flush index** (`ReportedIndices`) | Chosen. It holds whatever the writer did. The leader is told to send the entries again. |

## What held

- **Run.** An append whose own truncation fails is not acknowledged, and the voter asks to be started again. The three reproductions on real nodes showed neither bug, before or after these two changes.
- **Controls.** With the product's changes taken out, the four earlier cases of `UnwrittenEntriesTest` and the timed election of `StarvedVotersTest` failed. The cases for the two faults above failed with only their own fixes missing.
- **Read only.** Several truncations queued at once each keep their own limit. A snapshot cannot overlap a truncation, since appends are refused meanwhile. `FlushIndex` calls nothing of Ratis's that locks while it holds its own lock.
  The guards that were removed repeat Ratis's cap on the commit index. The watchdog reads the same index.

## Left open, by reading

- A voter of 0.3.0 has both bugs until it is upgraded, also beside a newer leader.
- To truncate across segments, Ratis deletes the open one last. A crash between two deletions leaves a gap, which `LogFiles` takes for damage. The voter would lose its seat, but no write. This is older than the fixes.
- No loss of power was tried just after a truncation. A shortened file that came back whole should also be taken for damage.
