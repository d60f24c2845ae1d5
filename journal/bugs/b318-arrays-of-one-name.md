# B318: of several arrays with one name, only the last was kept

**Found** by an independent check. An ODIM nowcast kept 64 of 192 values, at the wrong time. One of two HDF-EOS5 fields was lost.

**Cause.** `ArrayDirectory` put arrays in a map by path, and the readers gave some the same one.

**Fix.** A nowcast's images are steps at their own end times, and fields of one name take their grids' names. Any other shared path makes the array unreadable, with that reason.

**Test.** `test_a_nowcast_has_a_step_for_each_lead_time`, in `testing/e2e/answers/test_descriptions.py`. The two tests after it have the rest.
