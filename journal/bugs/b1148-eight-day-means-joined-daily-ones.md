# B1148: eight-day means joined daily ones

**Found by** an independent check.

**How it showed.** Sixteen days had 18 steps, and a sum was 153 for 136.

**Cause.** Periods were compared only if both were on a short list, since an unusual length may be a part of a usual period.

**Fix.** Two checks on the nodes, so that both readers and older clients get them.

- `SchemaCheck` refuses a step that is over 1.5 times as long as the dataset's period. A part is never longer than the whole.
- `NestedStepCheck` refuses a mean whose bounds hold a much shorter step, or lie within a much longer one, among the ingest's steps and the stored ones. That needs no list.

At first both refused a forecast's means over 0-6 h and 0-12 h, which an older test rightly takes for one series. So the first spares end stamps, and the second spares such steps if they share their start.

Both readers also take any number of days for the period if several steps of a file share it. One step proves nothing, since nine days may be a mission's first month.
So after a sample of one eight-day step, daily means of other days are still taken: `known/test_readers_doubts.py`.
The second check reads the node's replica, so two ingests that run at once do not see each other, and neither do two parts of a bulk ingest.
It costs one walk over the batches in the ingest's span of time, and only for means and composites. That was not timed.

**Test.** `test_means_of_unlike_periods_are_kept_apart` and `test_unlike_periods_do_not_share_one_ingest`, in `python/test_what_files_name.py`.
