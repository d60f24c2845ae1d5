# B71: a recovery took one node's answer for another's

**How it showed.** Most seats were lost. A machine was set up again by `member join`, under a new name at its old address, and `recover` gave that node the lost one's seat. It was no member, so every node
stopped at the founding entry, at every start, and nothing could be read again. And if `member join` had once been repeated for one machine, `recover` fenced that node twice, and failed for ever.

**Found by** an independent tester of the operator's tools.

**Cause.** Nobody checked who answered at a member's address.

**Fix.** `Survey` and `Describe` name the node that they are for, and any other refuses them before it does anything. So the lost node, or the name that never joined, counts as silent, and `recover` asks for it after `--lost`.
Calls that fetch or propose entries need no name, since any node of the catalog may answer them. `member join` still takes an address that is listed: its folder does not know which nodes have been removed.

**Test.** `RecoveryTest.aNewNodeAtTheAddressOfALostOneDoesNotAnswerForIt`.

**Cost.** A new field in both requests. An independent tester found that rebooted voters then waited for the unused name: [B95](b95-unused-name-awaited.md).
