# B350: a node refused its own data in another locale

**Found by** an independent check.

**How it showed.** Under Arabic it said that its configuration differed from its federation's.

**Cause.** The two were compared as text, with each locale's digits.

**Fix.** Digits are made ASCII on both sides, so a federation that was founded in such a locale opens too.

**Test.** `test_surroundings.py`.
