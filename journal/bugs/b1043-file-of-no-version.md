# B1043: a file or a save after an ingest was right at no version

**Found by** an independent check.

**How it showed.** After a late month was ingested, a downloaded total of December and February was 41,782. It is 28,122 at both versions.

**Cause.** The graph was lowered with the steps of the version at which it was taken, and its job ran at the newest.

**Fix.** `OneJob` lowers at the version that `plans.catalog_of` has checked the graph against, and the job runs within the same `one_version`. Values whose steps have changed are built again first.
A job that goes on from a graph keeps that graph as its premise, which is checked whenever it runs. The check's script expects the old version from `compute()`, so it no longer sets up.

**Tests.** `test_a_file_and_a_save_are_of_the_newest_version` in `test_crossings.py`, and the chains with ingests, under `testing/e2e/python`.
