# B226: `dataset show --snapshot` described another dataset

An independent check found it. One version's count went from 1,944 cells to 0.

**Cause.** It checked the version as for a job, but without the dataset.

**Fix.** `show` is refused where a job is, and `list` leaves the dataset out.

**Test.** `test_load_outcomes.py`: `test_a_snapshot_does_not_show_a_later_dataset_of_the_name`.
