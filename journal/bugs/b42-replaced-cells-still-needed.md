# B42: a job needed a lost piece of which it could see no cell

**How it showed.** Four days were ingested from one file, and their pieces were lost. The first day was ingested again. A job on that day still failed with `DATA_UNAVAILABLE`.

**Found by** an independent check under faults, and again by the search for bugs at `1cf62f64`.

**Cause.** The time index lists a batch while any of its units is visible. Which units a piece has, and when, only the piece said.

**Fix.** A batch's record says where each unit lies (`UnitExtent`): its times, and a granule's trixels. Compaction keeps that. When a piece cannot be had, for a scan, a summary or a halo exchange,
the node asks the record whether a visible unit may have cells there at the job's times, and otherwise goes on without it. A step counts by its time, or by its bounds in a join by bounds.
Nothing is asked while the piece is there, so cached batches are no larger, and a wrong extent could matter only after a loss.

A coarse `trixel` join by bounds used to summarise the steps of some buckets around its times, and so needed them. It now takes only those whose bounds overlap the driving times.
An independent tester found that this first gave wrong answers: the leaves of a split tile were chosen by the driving times too, so a step that was dated outside those was left out, with no error.
Such a join now asks every leaf in the trixel, whatever its period (`test_a_coarse_join_by_bounds_finds_steps_in_leaves_of_other_times` in `growth/test_split_answers.py`).

An extent is a range of times and a set of base trixels. So a granule that is in the trixel at one time, and elsewhere at the job's, still makes the piece needed, until it is ingested again too.

**Tests.** `faults/test_lost_pieces.py`, which also checks that a job fails as soon as it reaches a lost cell; `CompactionCommandsTest`; `CutterPropertiesTest`.

**Cost.** Manifests and records have a new field: some 20 bytes for each step with bounds, and 2 more for each trixel of a granule. So one ingest takes about 650,000 steps with bounds instead of a million, by arithmetic.
Records without the field are read as before.
