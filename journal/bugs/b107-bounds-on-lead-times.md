# B107: running totals were taken if their bounds were on the lead times

**How it showed.** Rain over 0-6, 0-12 and 0-18 hours summed to 36 mm where 18 fell, with exit 0. The file had a reference time, an axis `forecast_period` with `bounds`, and no valid time.

**Found by** an independent tester of the clients.

**Cause.** Bounds were read only for a plain time, and a lead time along a dimension is no scalar coordinate.

**Fix.** A sum's lead times must have bounds of one length, if they have any. That length is the scalar coordinate `accumulation`, so later files are compared too. The steps are still instants.

**Test.** `test_running_totals_are_known_by_the_bounds_of_their_lead_times`, in `answers/test_own_coordinates.py`. The reference does not read these bounds.

**Cost.** A dataset that was created earlier from such files refuses further ones, and must be created again.
