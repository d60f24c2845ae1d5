# B1025: the advice for another federation's pieces went round for ever

**Found by** an independent check.

**How it showed.** A node said to move its `dir` away, and said so again each time, since the pieces lay on its `disks`.

**Cause.** `HeldPieces` knew only `dir`.

**Fix.** The message names `dir` and every listed disk.

**Test.** `HeldPiecesTest`.
