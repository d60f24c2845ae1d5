# B271: `unmatched` lacked its joins

**How it showed.** A job by `step` without steps reported `{}`.

**Found by** an independent check.

**Cause.** Only chunks named the joins, and it had none.

**Fix.** The last frame of a fetch names them.

**Test.** `test_a_job_without_steps_reports_its_joins`, in `answers/test_passing_on.py`.
