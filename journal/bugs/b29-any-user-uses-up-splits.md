# B29: any user could use up all splits

**How it showed.** With the ordinary token, splitting empty tiles of the year 3000 and later filled the catalog's room for splits in under five
minutes. Splits are never undone, so no tile could be split again, by hand or automatically.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** `SplitTiles` had the role `CLIENT`. The limit on splits of empty tiles is for each bucket, and there is no end of buckets.

**Fix.** `split` needs [the operator's token](b28-any-user-erases-history.md). So does a change by `splitting`, whose floors could otherwise be lowered until
the federation used up the room by itself. An operator can still do either.

**Tests.** `hostile/test_operators_token.py`, `AuthInterceptorTest`.

**Cost.** A user can no longer split a tile by hand.
