# B404: a backup whose members were all replaced could not be recovered

Found by the test of [B221](b221-recovery-sweeps-last-copies.md).

**How it showed.** Every machine was replaced after a backup. `recover --from` exited with 3, "no member of the federation answers", though the new nodes held every piece.

**Cause.** A recovery gave seats only to the members of the catalog that it kept. A later node becomes a member by a log entry, which takes a leader.

**Fix.** If no member answers, the founding entry carries the join of the node that coordinates the recovery (`FoundersJoin`). That node gets the only seat. The others join as ever, and the leader seats them.
A new field of the entry could have admitted them all at once, but not in a backup of format 7. An ordinary join is valid in every format. An earlier release would derive the entry without it, so all nodes that answer must run this one.

With a backup of format 7, jobs then failed: moved pieces are listed only in format 8, and `upgrade finalize` was refused since the removed members were down. It now passes over members whose certificates are revoked.
They still failed after that. A batch that a node had cached read its hinted copies again only when the tile map changed, so it missed those that were listed later. It now does so after a stand-in too.

**Test.** `test_a_backup_outlives_every_member_that_it_names`, `UpgradeTest.aMemberThatWasRemovedAfterABackup...` and `IngestRegistryTest.aBatchThatIsLoadedAlreadyLearnsOfAStandIn`.
