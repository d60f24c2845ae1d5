# B85: two recoveries from one backup gave the same versions

**How it showed.** All nodes were restored from a backup, recovered, and given an ingest. Then all that was done again. `--snapshot 1000001` had two answers. That is beyond the promised losses, but the documents said that no version is given twice.

**Found by** an independent tester of the operator's tools.

**Cause.** The leap came from the recovery's number alone, and no disk remembered the first recovery.

**Fix.** The leap also grows by 100 for each second of the day, so the second recovery starts elsewhere. Each further recovery leaps ten million more.

**What it does not cover.** Only the clock tells the two apart. If the first gave n versions, the second meets them with a chance of about n in 8 million, when it comes at nearly the same time of a later day.
The whole time in the leap would rule that out, on a sound clock. We chose against it, since versions would have 13 digits, and outgrow the 32 bits in which users' tools may keep them.
The leaps add up, so some twenty recoveries of one catalog do outgrow a signed 32 bits. Trixel itself keeps 64.

**Test.** `RecoveryTest.twoRecoveriesFromOneBackupShareNoVersion`.

**Cost.** A new field in the recovery and in its founding entry. Earlier recoveries keep their leaps. Older code ignores the field, so upgrade all nodes before a recovery.
