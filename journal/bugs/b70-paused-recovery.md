# B70: a paused recovery went on with what was no longer true

**How it showed.** In tests that hold back the answers to a fence. Whoever obeyed the errors that follow would have moved acknowledged ingests away.

- A second `recover` fenced the same nodes. The first went on, and they applied its founding entry. The second did not keep that entry, so they would all stop and ask for empty folders.
- The lost voters came back and took writes. The recovery went on, and stopped its node, or founded a catalog that would have stopped all the others.
- A recovery that was paused before its fence took the seats of a catalog that worked again.
- Of two recoveries with one number, the one that was paused would count as the later.

**Found by** reading.

**Cause.** A fence kept the nodes from their old seats, but nothing kept a coordinator from founding a catalog after its fence had been overtaken or had lapsed.

**Fix** (`RecoveryParticipant.consider`). The new bootstrap comes into being on the thread that obeys fences, and only if that node's latest fence is the recovery's own, is less than a minute old, and its replica has nothing that was not kept.
During that minute a fenced node joins no earlier recovery. A voter that has a leader is not fenced. A recovery is dated from its beginning, and reports success only for the catalog that it founded.

**What it does not cover.** [The limit of `--lost`](b03-lost-majority.md) stays. If a recovery has been founded, if only on a node that was then lost, and the voters that it named run on as a majority, what they take is not kept.

**Tests.** `PausedRecoveryTest`. `RecoveryTest.aRecoveryThatIsInterruptedAtAnyStepCanBeRepeated` now waits until the survivors have no leader before it fences one, as a coordinator does.

**Cost.** If two recoveries cross and the later gives up, the next may have to wait for a minute.
