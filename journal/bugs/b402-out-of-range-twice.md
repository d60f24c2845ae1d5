# B402: an ingest that failed over counted `out_of_range` twice

An independent check found it. It reported 7,820,000 values for 4,000,000.

**Cause.** A lone file stayed open over all tries, and went on counting.

**Fix.** Each further try opens it anew.

**Test.** `StreamedIngestTest.aFurtherTryOpensALoneFileAnew`.
