# B1242: callers with `create=True` refused each other

**Found by** an independent check.

**How it showed.** With six threads, 5 of 12 ingests raised `DATASET_EXISTS`.

**Cause.** Each asked once whether the dataset existed, and passed on the refusal of its creation.

**Fix.** The loser starts again as an ingest into an existing dataset, with that one's reading.

**Test.** `test_threads_that_all_create_a_dataset_all_store_their_part`, in `python/test_what_files_name.py`.
