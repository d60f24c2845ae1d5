# B392: a stale node's catalog had less than the backup

Found by an independent check.

**How it showed.** One node was down while the others went on and then lost their catalogs. Its catalog was later than the backup and was kept, and cells that the backup covered were gone.

**Cause.** That catalog named a compacted batch which was compacted again and swept. Only the backup's own batches were held.

**Fix.** From format 8, a batch that is compacted from a held one is held too. So every catalog between the backup and now finds the backup's cells. Preferring the backup would have given up the survivor's acknowledged ingests and revocations. For compactions of format 7, the warning now says how to go back to the backup.

**Test.** `CompactionCommandsTest.everyBatchThatABackupsCellsPassThroughIsHeldAndNoOther`, and `test_a_stale_survivors_catalog_has_every_cell_of_the_backup`.
