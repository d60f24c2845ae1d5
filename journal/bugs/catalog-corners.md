# Four corners in which the catalog needed an operator

**Found by** their author, by reading. None lost data.

| how it showed | cause | fix | test |
|---|---|---|---|
| Two of three voters elected no leader, if one had never got an entry. | Ratis discards the vote of an empty log, which it takes for a wiped disk. | Here a wiped disk has no seat, so the vote no longer mentions its log (`EmptyLogVotes`). | `BootstrapTest.aFirstVoterThatNeverGotAnEntryHelpsToElect` |
| A wiped founder with an old `node.yaml` stopped, though the later nodes were up. | It asked only initial members, and gave up at once. | It also asks whoever has called it, and waits 10 s for a call. | `BootstrapTest.aWipedFounderWithAnOldConfigurationIsFoundByLaterNodes` |
| A recovery just after `member remove` elected no leader. | The removal was in the kept log, but in no replica. So the node got a seat, and then stopped. | A survivor says whom its log removes, and those get no seat. | `RecoveryTest.aNodeWhoseRemovalIsInTheKeptLogAloneGetsNoSeat` |

**What remains,** each with a test that is expected to fail:

- If no later node calls in time, the founder still stops. It cannot tell that from a first start without a permit, which needs a clear error.
- The fourth corner: a node that saw a recovery, and was named as lost in a second that went on from before the first, has entries that were not kept. A replica cannot take an entry back, and even
  without a version of its own it may have confirmed jobs or created datasets. So it still stops, and leaves its disk as it is.

**A second look,** by reading, found no safe fix for either:

- The founder sees the same in `BootstrapTest.wipedInitialMembersBootstrapAgainOnlyWhenTheyAreToldTo`, where no later node exists, as when the later nodes are down: an empty disk, no permit and no call.
  To wait in the one is to hang in the other. Its mark in `/dev/shm` could tell them apart only until a reboot.
- The node of the fourth corner could wait until a peer's log is longer than its own, and copy that state. But to ask, it must join the new catalog, and until the copy is in it would serve its own entries to learners under that catalog's name,
  across crashes too. A slip there spreads a false history, where the bug costs one emptied folder.

**Cost.** A first node without a permit stops 10 s later. `Survey` has a new field.

**A third look** mended the founder. The folder of its configuration outlives its disk, as the permit does. So it keeps a file there while the federation has later members (`GrowthMark`), and a founder that finds that file waits.
The test is `BootstrapTest.aWipedFounderWithAnOldConfigurationWaitsForLaterNodesThatAreDown`. A founder that has lost that folder too, or may not write there, still stops.
