# B1325: a month replaced its first day

**Found by** an independent check.

**How it showed.** A daily dataset with bounds and no `cell_methods` took a monthly file, and 1 January became January.

**Cause.** Periods are compared only for a named statistic, and a step's bounds are in neither its key nor its description.

**Fix.** A step replaces another unasked only if neither is over twice as long. Equal lengths would be too strict, since a correction may mend the bounds. It costs a look-up for each bounded step, and a batch's record for each that is replaced.
Steps of other lengths that share no stamp replace nothing, and are still taken if no statistic is named.

**Test.** `test_a_step_replaces_only_one_of_about_its_length`.
