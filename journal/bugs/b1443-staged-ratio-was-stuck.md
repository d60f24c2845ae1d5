# B1443: a saved ratio was still stuck if its division was in a stage

**Found by** an independent check of the fix for [B1423](b1423-saved-ratio-was-stuck.md).

**How it showed.** The masked `(a / b).max("lon")` was refused as another job.

**Cause.** The masks were looked for only among arguments, and a stage's formula is a variable's content.

**Fix.** They are looked for there too.

**Test.** `test_a_save_goes_on_with_the_mask_that_a_later_period_needs[staged_ratio]`.
