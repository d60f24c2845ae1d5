# B8. A join during a drain made the seat plan weaker

**How it showed.** Three sites of one node were moving a seat to a fourth site when a node joined the first. With every node up, the seats ended at 2, 1 and 1, which do not survive a site.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** A drain is checked against the plan that would follow, but a join is not. Once the old plan no longer fitted, `SeatPlan.next` gave each site all the seats that it had room for, however weak
that was, and the log entry that adopts a plan did not look at its rule.

**Fix.** If the fullest plan would break the rule in force, `next` takes the largest that keeps it. More room can then never give a weaker plan. A weaker plan is not adopted, either.
The steps towards a plan are [B4](b04-drain-piles-seats.md).

**Tests.** `SeatPlanTest`, with active nodes of 2, 1, 0 and 1; and `SeatHistoriesTest`, which checks after every join and drain that the rule can still be kept.

**Cost.** None. Some drains that were refused are now allowed, since a smaller plan keeps the promise.
