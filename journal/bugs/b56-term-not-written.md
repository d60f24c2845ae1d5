# B56: a voter that could not write its term started again with an earlier one

**How it showed.** Only in a test. A voter acknowledged entries of term 5, was started again, and had term 0. It would then have followed a deposed leader,
which could replace entries that were committed.

**Found by** its author, by reading Ratis for [B55](b55-ended-threads-of-ratis.md).

**Cause.** Ratis takes a leader's new term into memory and then writes it. If the write fails, that append fails. The next finds the term unchanged, writes nothing, and is acknowledged.
[S10](s10-vote-on-a-full-disk.md) mended only the case in which the file is left empty.

**Fix.** A voter starts with no term lower than that of its last entry. It cannot have voted in that term, since a vote writes the file.

**Test.** `FailedDisksTest.aVoterThatCouldNotWriteItsTermStartsWithThatOfItsLog`.

**Cost.** None.
