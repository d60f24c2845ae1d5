# B221: `recover --from` swept the last copies of pieces that had moved

Found by an independent check.

**How it showed.** Machines were replaced after a backup. The recovery called pieces gone that three nodes held, and those nodes then swept them.

**Cause.** The sweep took the tile map's word that a piece was elsewhere, and the backup's map was old. `LossSurvey` asked only that map's holders.

**Fix.** A piece whose cells the catalog needs is swept only when its holders show copies that meet the copy rule. One that no holder has is listed as a hinted copy. The recovery waits for later members to join again, and the survey asks every node. Pieces that only a backup needs follow their slots, and a removal waits for that. See [the decision](../decisions/deleting-pieces.md).

**Test.** `PieceSweeperTest.aStrayCopy...`, and `test_a_backup_outlives_compaction_and_every_holder_of_a_tile`.
