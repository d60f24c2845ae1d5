# B670: any backup kept the dead holders of a lost piece from being drained

**Found by** an independent check.

**How it showed.** The drain stayed stuck until `backup --release`, though no version needed the piece.

**Cause.** Since B612, repair gave up such a piece only when all its holders answered.

**Fix.** It does not wait for a holder that is down and is being drained.

**Test.** `LastSourcesTest`.

**What is left.** In format 7 it still waits, since [giving up could lose the piece](b782-draining-holders-came-back.md) (`known/test_drain_before_finalize.py`).

**The remedy, tried** on that test's federation. The manual said to finalize the upgrade, which cannot be done: `upgrade finalize` wants the dead node removed, and `member remove` wants it drained.
After `backup --release` the drain ended, and the removal, the finalizing, a new backup and a job all succeeded. The manual now says so.
