# B1180: each 29 February of `noleap` data was shown as a gap

**Found by** an independent check.

**How it showed.** Nine whole years had three gaps.

**Cause.** Intervals were measured in the standard calendar.

**Fix.** `Cadence` measures them in the dataset's own.

**Test.** `test_a_noleap_series_has_no_gap_on_the_leap_day`, in `python/test_what_files_name.py`.
