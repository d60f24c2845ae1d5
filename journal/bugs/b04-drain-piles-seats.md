# B4. Two drains left one site with too many seats

**How it showed.** Two sites each had a draining voter and a spare, and one spare was down. The seats ended at 6, 5 and 4. `status` still promised a site and two nodes, and that loss ended the catalog.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** `ReconfigurationPlanner` kept the number of seats right, and nothing else: it retired any draining voter for any newcomer. It also grew a group a few seats at a time, as Ratis
demands, and so passed through weaker seats such as 2, 1 and 1.

**Fix.** Every step is measured (`SeatMargin`): how many more nodes the seats could lose, anywhere and after a site, once with the silent voters and once without. A step that has less to spare
than the seats before it is not taken, unless the plan itself needs less. That is so only where a drain takes back seats whose rule was never in force. The number of seats changes in one step, when every
vacancy has a live node; until then seats are exchanged one for one. Ratis's limit on new voters is lifted, since [its reason](b05-new-seat-cannot-be-elected.md) is mended. The leader
asks the voters before a step, because for its first seconds it takes them all to be alive.

**Tests.** `SeatHistoriesTest` plays 1,800 random histories of joins, drains, outages and wipes, strikes every promised loss after every step, and checks that each plan is reached in the end.
`ReconfigurationPlannerTest.aSeatIsNotGivenUpForAnotherSitesNewcomer` has this case, and `growth/test_seats.py` has it on real processes.

**Cost.** A federation grows no seats while a node that the new plan needs is down. Its promise did not grow then before, either. A drain waits while it would lower what the live voters survive.
