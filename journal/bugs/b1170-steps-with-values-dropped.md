# B1170: a step on 29 February was dropped though it had values

**Found by** an independent check.

**How it showed.** A `noleap` job's result kept 360 of 364 values after `interpolate_na`, and 8 of 12 after `resample(time="ME")`. The ingest said `dropped: 0`.

**Cause.** xarray keeps `source_calendar = "noleap"` through any calculation. Both readers left out each step in that day for the attribute alone.

**The same mistake elsewhere.** A review of every place where a reader leaves something out found two more:

- A sum whose bounds cover no time was left out whatever it held, and any mean of that step with it.
- `--round-times` rounded a true `noleap` time from just before 1 March to 29 February, where it was then dropped.

GRIB's repeated fields are compared before one is passed over, and a ragged array's uncounted values are refused. Overlapping files and mosaics replace only by an option.

**Fix.** `KeptSteps` (and `ingest/leap_days.py`, for data that needs no command) reads the step first. It goes only if it holds nothing, and its cells count as `dropped`.
If 29 February has values, the file has the standard calendar, and a `noleap` dataset refuses it. A standard dataset takes files with the attribute, so that the next year's can follow.
A sum over no time that is not 0 is refused. Rounding keeps to the calendar. See [the decision](../decisions/no-drop-on-a-guess.md).

**Test.** `python/test_dropped_cells.py`, each case through both readers.
