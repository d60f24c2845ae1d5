# B143: `dataset alter` counted failed nodes as progress

**How it showed.** It was not seen in a federation. A coordinator that reached few nodes still reported 100%. Only a fraction beyond that of every earlier try [is progress](b116-slow-resets-never-timed-out.md),
so a long second try at another site made none. A brief loss of the catalog at its end would then exit with 3, instead of being waited for.

**Found by** an independent tester, by reading.

**Cause.** `HaloWidening` counted a node as done whether it had finished or failed.

**Fix.** It counts only the nodes that have finished.

**Test.** `HaloWideningTest`: `aNodeThatFailsIsNoProgress`.

**Cost.** While a node is down or full, a widening succeeds without reporting 100%.
