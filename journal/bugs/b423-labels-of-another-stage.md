# B423: a saved dataset's regions got another stage's names

**How it showed.** The Nile and the Congo were called Chad and Mali.

**Found by** an independent check.

**Cause.** The client took the regions of any stage in the job.

**Fix.** It takes those that the dimension came from. For a job that is reattached, it takes a stage's only if the nodes have named the regions.

**Test.** `test_regions_take_no_names_from_another_stage`, in `python/test_labels.py`.
