# B1341: `member drain SITE` took a node of another site

**Found by** an independent check.

**How it showed.** With the sites `eu` and `eu-2`, draining and removing `eu-2` took the second node of `eu`.

**Cause.** `configure` numbered nodes without looking at the sites' names, as `member join` does.

**Fix.** Both now take their names from one function, which passes over sites. In a federation that already has such a name, it still means the node: that has no other name, while the site's nodes can each be named.

**Test.** `HostsFileTest.noNodeGetsTheNameOfASite`.
