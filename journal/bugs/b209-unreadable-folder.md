# B209: a wildcard passed over an unreadable folder

An independent check found it. 8 of 12 cells were stored, with exit 0.

**Cause.** A failed look counted as no match.

**Fix.** What cannot be searched is listed, and so refused. That includes a link that leads nowhere.

**Test.** `FileListingTest.aWildcardListsWhatItCannotSearch`.
