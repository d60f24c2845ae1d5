# B30: a removed node kept the Raft port

**How it showed.** With only the key and certificate of a removed node, a caller appended a `drop` to the log through a voter's Raft port.
Or it had every voter delete its log, after which the catalog stayed down.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Ratis serves its client and admin services beside Raft's own, to every certificate that the authority ever signed. It does not
compare a message's sender with the certificate either. And on the main port, a removed node's `Describe` was served in full: it could offer
or withdraw seats, its request was of any size, and its connections were under no limit.

**Fix.** `CallerGuard` admits four calls (vote, append, snapshot notice, start of an election), and checks the caller and the sender of each message.
A removed node's connection is closed after its handshake. On the main port, `FormerMemberCall` tells it that it has left without reading its
request, and its connections count as a stranger's.

A voter cannot just refuse every name that is not in its registry. If it missed a node's joining, that node may be the leader, or the only one that can be
elected, and the catalog would never return. So an unknown name is refused only while the voter leads, or has heard in the last 2 s from a known leader
of its term. The check is of names and not of seats, for the same reason. A drained node is a member until it is removed, which needs its seat to be gone.

**An independent attempt** answered at the removed node's address, with its key. One false answer stopped a node with an empty disk. Another told it of a recovery that kept
nothing, which it passed on, and which stopped a healthy voter. And a call that was opened before the removal was still served after it.

So peers now say who has left (`RemovalReports`). A node that has not caught up since its start waits for all of a round's answers, and drops those of any node that one of them
names. It refuses that node's calls, and does not start Ratis until its replica has the removal. `RecheckedCall` checks each request as it arrives, and that a node gives only its own name with its address.

**What remains.** [The lie no longer spreads](b30a-false-catalog-spread.md). But a node that reaches no peer that knows of the removal still trusts the removed node. Nothing on its disk says otherwise, and to wait for a majority would rule out
`recover`. A removed node can also name all others as having left, which keeps such a node out for as long as it goes on. Clients cannot know of removals. All that needs certificates that can be revoked.
Present members are trusted, as Raft requires, and so is a certificate that has yet to join, since it may join at any time.

**Tests.** `CallerGuardTest`, `RemovalReportsTest`, `AuthInterceptorTest`, `faults/test_removed_node.py`. The catalog's tests now give each node a certificate of its own.

**Cost.** A voter that missed a node's joining may turn it away for 2 s after the previous leader's last message. `Description` has a new field. A starting node turns its peers' calls away
until it has asked them once. Beside a frozen peer each of its rounds takes a second, and if only one other answers, it discards five rounds.
