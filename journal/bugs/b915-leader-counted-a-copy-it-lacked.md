# B915: a leader counted a copy that it lacked

**How it showed.** A voter was elected while its disk was slow to truncate its log. It acknowledged a write that one log of three held. The other two voters later overwrote that entry, with no disk lost.

**Cause.** Ratis 3.3.1 truncates the log in memory at once, but lowers its flush index only when the files have followed. A leader counts that index as its own copy.
Our `TruncationWatch` kept a second, truer index, but only followers consulted it. Reading the writer of the log showed two more ways to the same state.

- The watch forgot a truncation at any sync. A deposed leader's own write can be queued just before the truncation, and its sync then cleared the watch.
- Ratis ignores an `IOException` in a task that ends before the last entry written, which is nearly every truncation. It reports success, and leaves the index high. A snapshot could then be installed over the entries that had stayed.

**Options.**

| option | verdict |
|---|---|
| A leader sends no entries while the watch is set | It stops the one case. It would be a fourth place that must remember the watch, and the watchdog a fifth. Both other ways stay open. |
| Wait for the disk as a truncation is queued | Not built. That holds the log's lock, which closing needs too, so a hung disk would hang the watchdog. |
| **Replace Ratis's flush index with one that is always true** (`FlushIndex`) | Chosen. It costs reflection on private fields of the writer. |

**The invariant.** Up to the flush index, the disk holds the same entries as the log in memory, or a checkpoint that covers them. The index stays below each truncation from when that is queued until that very one has succeeded.
Ratis already commits nothing past its flush index, in any role. So the special cases in `CommitIndexGuard` and `PromiseRecorder` are gone, and the watchdog sees a leader that cannot write, with no change of its own.
A truncation that fails before a snapshot now fails the log, and Ratis is started again. No message or stored format changes.

**A wrong guess.** With a true index, it seemed that further appends need not wait for a truncation. But after one that fails, Ratis's writer goes on until it is closed, and could write a later append past a gap. `SerialRpcInterceptor` therefore still holds them back.

**Tests.** `UnwrittenEntriesTest` has a case for each of the three ways, and each failed before the fix. In the first, the leader had committed entry 5 with 2 as its last true entry on the disk.
