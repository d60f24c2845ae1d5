# B413: an instant without a method moved with the sums beside it

**How it showed.** ERA5's daily maximum of temperature changed once the job also summed rain.

**Found by** an independent check.

**Cause.** Alone, such a variable was an instant. Beside a statistic, only one with `time: point` was.

**Fix.** A job that aggregates it beside a statistic is refused where the two fall in different groups, as with `time: point`. It may still filter or group them, as a quality flag does. Snapshots from before format 8 keep their answers.

**Test.** `test_an_instant_does_not_move_with_the_sums_beside_it`, in `answers/test_passing_on.py`.
