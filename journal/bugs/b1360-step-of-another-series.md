# B1360: steps of other bounds still replaced stored ones

**Found by** an independent check of the fix for [B1325](b1325-month-replaced-its-first-day.md).

**How it showed.** 31 December, stamped at its end, replaced 1 January. 16-day composites replaced 8-day ones, and `--keep-last` took a month for its first day.

**Cause.** The first rule compared only lengths, and only on the node.

**Fix.** `StepSeries` has one rule, for the node and for the command's survey. It also refuses bounds that only touch the stored ones and are about as long.

**Test.** `test_a_month_and_its_first_day_do_not_replace_each_other`.
