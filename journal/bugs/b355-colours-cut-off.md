# B355: Extreme values take the colour of others

**Found** by an independent check. A patch of zeros among ones was invisible, and 500 had the colour of 1.

**Cause.** The scale left out 1% at each end, and the legend did not say so.

**Fix.** The scale spans all finite values. A map with a few outliers has less contrast for that, but each colour means one value.

**Test.** `test_a_small_patch_has_the_colour_that_the_legend_gives_its_value`, in `testing/e2e/python/test_console.py`.
