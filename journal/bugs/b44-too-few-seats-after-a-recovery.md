# B44: after a recovery, a site and two nodes could be a quorum

**How it showed.** On 3 x 5, the catalog was recovered from 7 survivors, and 7 of the 8 lost machines were replaced. It then had 13 seats. A site and two nodes acknowledged an ingest, and were lost.
The next recovery kept the version before it, and a job read the old values with exit 0.

**Found by** an independent tester of the core.

**Cause.** The survivors must be a majority of the recovered seats, so 7 get 13. A write then needs all of them, but only until the vacant seats are filled. The number of seats grows only when every missing node is back.

**Fix.** While there are fewer seats than the plan has, an ingest or a delete is acknowledged only once the nodes that have applied it meet the copy rule, be they voters or not (`Witnesses.awaitSafe`).
A recovery keeps the most advanced log of any node, so it finds the entry after any promised loss.

Growing to 15 seats at once is not possible: Ratis adds only seats that answer. Growing by one at a time passes through the same weak quorums.

At first only ingests and deletes waited. An independent tester then lost a confirmed job, and the creation and the drop of a dataset. So nodes now report their index in the log, and `submit`, those two and `retention` wait too.
`run` does not, since a few survivors must be able to answer. Nor do changes that hold no data and can be repeated, such as a drain, which may be needed to mend the federation.

**Tests.** `test_a_recovered_catalog_acknowledges_no_change_that_one_site_could_take_along` and the test after it, in `faults/test_recover.py`.

**Cost.** Until all seats are back, each of those commands pings every node, and needs as many nodes as an ingest does. If a lost node hangs instead of refusing, such a command takes 4 to 11 s instead of one. A ping's answer has a new field.
