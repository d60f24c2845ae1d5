# B30: a removed node kept the Raft port

**How it showed.** With only the key and certificate of a removed node, a caller appended a `drop` to the log through a voter's Raft port.
Or it had every voter delete its log, after which the catalog stayed down.

**Cause.** Ratis serves its client and admin services beside Raft's own, to every certificate that the authority ever signed. It does not
compare a message's sender with the certificate either. And on the main port, a removed node's `Describe` was served in full: it could offer
or withdraw seats, its request was of any size, and its connections were under no limit.

**Fix.** `CallerGuard` admits four calls (vote, append, snapshot notice, start of an election), and checks the caller and the sender of each message.
A removed node's connection is closed after its handshake. On the main port, `FormerMemberCall` tells it that it has left without reading its
request, and its connections count as a stranger's.

A voter cannot just refuse every name that is not in its registry. If it missed a node's joining, that node may be the leader, or the only one that can be
elected, and the catalog would never return. So an unknown name is refused only while the voter leads, or has heard in the last 2 s from a known leader
of its term. The check is of names and not of seats, for the same reason. A drained node is a member until it is removed, which needs its seat to be gone.

**What remains.** A node that has missed a removal, or lost its disk, takes the removed node for a member until it has caught up. Nothing on
its disk says otherwise. Present members are trusted, as Raft requires.

**Tests.** `CallerGuardTest`; `AuthInterceptorTest.aNodeThatHasLeftIsToldSoAndNothingElse`. The catalog's tests now give each node a certificate of its own.

**Cost.** A voter that missed a node's joining may turn it away for 2 s after the previous leader's last message. No format or protocol changed.
