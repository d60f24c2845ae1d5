# B3 and S4: one machine lost earlier, and the promised loss ended the catalog

**How it showed.** On 3 x 5, one machine was lost, an ingest was acknowledged, and then a site and two nodes were lost. With all 15 nodes running again, nothing
could ever be read. Just before, `status` had said that the data survived that loss. It also called wiped nodes voters (S4).

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Eight of the 15 seats were on lost disks, so Raft could never elect again, although a survivor had every acknowledged entry. `status` printed the copy rule,
whatever was alive, and took a seat to belong to a node's name instead of its disk.

**Fix.** `status` works out what is survived from the seats that vote and the copies that are complete (`FaultTolerance`), and gives the rule as `promised`.
And there is [`trixel recover`](../../docs/operations/recovery.md#recovering-the-catalog), which `RecoveryCoordinator` describes. The choices:

- **A new bootstrap record, and so a new Raft group.** Every call between catalogs already names the bootstrap, and every Raft message a seat. So old seats are shut out by checks that existed.
- **Fencing is drawing a new disk incarnation,** which is durable, and keeps the old log. A node says where its log ends only after that.
- **The most advanced log is kept to its end,** by term and then index. A voter may hold an acknowledged entry without knowing that it is committed.
- **All the new seats at once.** Growing from one voter would acknowledge ingests that one disk holds. For the same reason the lost voters' seats stay vacant (`RecoveredSeats`): else a quorum could lie at one site.
- **Versions leap,** by a million at first, and now [to a number from the clock](b85-two-recoveries-one-backup.md). If more was lost than is promised, nobody knows which versions were given. They are refused, and never get a second meaning.
- **A node with entries that were not kept stops.** Its disk may be all that is left of them. At first that also hit sound nodes, whose long poll of the old catalog
  was answered with the new one's entries. So the source now checks the bootstrap again before it answers.

**Tests.** `RecoveryTest`: an entry in one survivor's log alone, a longer log of an older term, refusals, interruptions, restored disks, and old seats that come back as a majority.
`faults/test_recover.py` has the case above, and `status`. `CopyRuleTest` and `RecoveredSeatsTest` try every set of live voters, and `GarbageCollectionTest` expires versions across the leap.

**An independent attempt** found that a recovery which gave a seat to a node that had joined later stopped every voter, at each start: their addresses were looked up among the initial members.
They now come from the replica (`RecoveryTest.aNodeThatJoinedLaterGetsASeat`). It also tried two recoveries at once, two in a row, one through a node without a seat, and one half way through a drain. Those held.

**Cost.** The catalog's format is 6. The leader asks about 20 nodes every 2 s whether they know of a recovery. `survives` now changes with faults, so scripts that want the rule must read `promised`.

**Limits.** If voters that were named as lost are a majority of the old seats, and run while cut off from all the others, they go on as the old catalog until they meet one. No protocol can
stop them, so `--lost` is the operator's word that they are gone.
