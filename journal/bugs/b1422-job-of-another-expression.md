# B1422: `to_job()` gave the job of another expression

**Found by** an independent check of the new Python client.

**How it showed.** After `roll`, `shift`, `interp` or `assign_coords`, the job lacked that step, which the client would have done on its result.

**Cause.** Where no job could label the values, `to_job` fell back on the job that `submit` runs.

**Fix.** It refuses, as `save` and `download` do.

**Still open.** `submit()` must go on taking such values, since its own `result()` finishes them. Whoever opens that job by its id, or its Zarr address, gets it unfinished. The job would have to carry a note that it is no whole answer.

**Tests.** `test_no_job_is_given_that_lacks_a_step`, and an expected failure in `known/test_python_answers.py`.
