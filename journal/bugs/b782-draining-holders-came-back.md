# B782: in format 7, holders that restarted during their drain took a backup's piece along

**Found by** an independent check of B670's fix, which caused it.

**How it showed.** All holders of a deleted tile were down for 40 s of their drain. `recover --from` later found its piece gone.

**Cause.** The new holders gave the piece up. Only from format 8 on does a holder that returns list it as a hinted copy.

**Fix.** In earlier formats repair waits for draining holders too. There, dead holders of such a piece leave only after `backup --release`.

**Test.** `LastSourcesTest`.
