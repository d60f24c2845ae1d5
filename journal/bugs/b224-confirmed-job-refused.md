# B224: an upgrade refused a confirmed job

An independent check found it. A job with a box from 40 E to 280 E gave `BAD_JOB`.

**Cause.** Each fetch binds the job again, under the newer rule for long edges.

**Fix.** That rule does not apply to a confirmed job that `517434b7` may have admitted.

**Test.** `EarlierJobsTest`.
