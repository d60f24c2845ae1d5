# B1423: a saved ratio could not be refreshed once a divisor was 0

**Found by** an independent check of the refusal of infinities, which had caused it. No release had it.

**How it showed.** February of `a / b` was refused for an infinity. The advised `a / b.where(b != 0)` was refused as another job.

**Cause.** A save is tied to its job's text, and the mask changes that, though on the nodes it changes no value.

**Fix.** If a masked save is refused, it is sent again without the masks that only keep out infinities. The search for infinities is still made on the user's formula.
Always leaving those masks out was the other choice, but would have stranded the saves that were masked from the start.

**What is left.** A formula with two divisions, of which one was masked from the start, still needs a new name. So do `//` and `%`.

**Test.** `test_a_save_goes_on_with_the_mask_that_a_later_period_needs`.
