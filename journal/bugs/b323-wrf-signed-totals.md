# B323: the job offered for WRF's heat flux was 13 times too large

**Found** by an independent check. It gave 80.6 MJ for 6.0. Rain under `BUCKET_MM` gave 324 mm for 336.

**Cause.** The shipped `restart: falls` took each fall for a new run. A signed total falls every night, and a bucket whenever it is emptied.

**Fix.** With a signed total the restart is `never`, and the dataset is held to its sample's run. A total that a bucket empties is asked about. Adding the counter in while reading was rejected: jobs that add it themselves would count it twice.

**Test.** `test_a_total_that_may_fall_runs_through_one_run` and `test_what_is_left_in_a_bucket_is_not_taken_for_a_total`, in `testing/e2e/answers/test_wrf_totals.py`.
