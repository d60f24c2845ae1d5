# B85: two recoveries from one backup gave the same versions

**How it showed.** All nodes were restored from a backup, recovered, and given an ingest. Then all that was done again. `--snapshot 1000001` had two answers. That is beyond the promised losses, but the documents said that no version is given twice.

**Found by** an independent tester of the operator's tools.

**Cause.** The leap came from the recovery's number alone, and no disk remembered the first recovery.

**Fix.** A recovery goes on with a version that is 100 times its clock's milliseconds since 1970. No catalog gives 100,000 versions a second, so that is above every version so far, whichever disks remember them.
It is the version itself that comes from the clock, and not the leap: leaps add up, and two lines of recoveries could then meet by chance.
A first fix put only the time of day into the leap, to keep versions short. That left a chance of about n in 8 million, if the first recovery had given n versions. Its leap now serves only
a recovery whose clock is not 10 s beyond the last version that it keeps, so that versions always rise, and by a million or more.

**What it does not cover.** A wrong clock. If it was set back between the two, the second recovery starts below the first, and meets its versions once it has given 100 for each millisecond between the two readings.
If an earlier recovery had a clock far ahead, later ones use the leap, with the chance above. The same holds for the first minutes after two recoveries within 10 s.
No fix can rule that out: with the same disks and the same clock, the second recovery sees just what the first saw. Random versions would only make it unlikely too, and would give up the certainty on a sound clock.

**Tests.** `VersionGapsTest`, which also has the expected failure, and `RecoveryTest.twoRecoveriesFromOneBackupShareNoVersion`. For the long numbers: `ResultFileTest`, `GarbageCollectionTest` and `faults/test_recover.py`.

**Cost.** After a recovery, versions have 15 digits, and do not fit the 32 bits in which users' tools may keep them. They stay under 2^53, and Trixel keeps 64 bits everywhere. A NetCDF result has no 64-bit integers, so its `snapshot` is then a float64, which is exact.
Two new fields in the recovery and in its founding entry. Earlier recoveries keep their leaps. Older code ignores the fields, [and stops](b109-recovery-at-an-older-node.md), so upgrade all nodes before a recovery.
