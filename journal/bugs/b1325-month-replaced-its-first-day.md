# B1325: a month replaced its first day

**Found by** an independent check.

**How it showed.** A daily dataset with bounds and no `cell_methods` took a monthly file, and 1 January became January.

**Cause.** Periods are compared only for a named statistic, and a step's bounds are in neither its key nor its description.

**First try.** Neither step may be over twice as long as the other. Three existing tests then failed, rightly: a new edition may have any bounds, and they mend a month to nine days.

**Fix.** `StepLengthCheck` asks for evidence of two series: the shorter step has a neighbour of its own length that lies within the longer one. It costs a look-up for each bounded step, and a listing only where the lengths differ.
A file with only the first day still replaces its month, since it looks just like such a correction. Steps of other lengths that share no stamp replace nothing, and are taken if no statistic is named.

**Test.** `test_a_month_and_its_first_day_do_not_replace_each_other`.
