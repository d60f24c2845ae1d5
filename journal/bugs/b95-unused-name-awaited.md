# B95: rebooted voters waited for a name that could never answer

**How it showed.** `member join` was run twice for one machine, and the second name was started. After a loss of power everywhere, every machine came back, but the voters waited for the first name.
The catalog stayed down. Nothing was lost.

**Found by** an independent tester of [B71's fix](b71-one-address-two-names.md), which caused it.

**Cause.** Without marks, voters [wait for any node that their configuration has and their catalog lacks](b02-restored-first-node.md). Until that fix, the node at the address had answered for both names.

**Fix** (`DiskTrust.isDisplaced`). Such a name is not waited for if its address is this node's own, or that of a node which has answered and is no further. Members are waited for as before.

**Test.** `RestoredDisksTest.rebootedNodesDoNotWaitForAnUnusedNameOfOneOfThem`.

**Cost.** None.
