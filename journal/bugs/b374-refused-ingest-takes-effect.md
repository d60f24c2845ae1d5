# B374: an ingest exited with 2, and stored everything

**How it showed.** Its user was revoked while its bulk commit was being installed.

**Found by** an independent check.

**Cause.** The node refused the client's pings, and the client took it for dead. It left the call, and its repeat was refused.

**Fix.** Both clients take a refused ping as a sign of life. If a reply to a write really is lost, and the repeat is refused for its rights, they report an unknown outcome (exit status 3). A refusal of the question that follows an ingest, for the name of its version, no longer fails the ingest.

**Tests.** `FailoverNodesTest`: `aWriteIsWaitedForThoughItsNodeRefusesPingsMeanwhile` and `aWriteWhoseReplyWasLostIsNotCalledRefusedThoughAReadIs`.
