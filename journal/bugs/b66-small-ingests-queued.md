# B66: small ingests of several files ran one at a time

**How it showed.** On a node of 1 GiB, an ingest of two tiny files waited for any other ingest of several files, and failed with `OVERLOADED` if that outlasted its timeout.

**Found by** reading.

**Cause.** Only an ingest of one file declared its size. One of unknown size reserves all the memory for large ingests.

**Fix.** The client counts the cells of up to 256 files first, and declares them if they are at most two million.

**Tests.** `StreamedIngestTest`.

**Cost.** Those files are opened once more. As with one file, an ingest for which its declared size gets too little memory is sent a second time.

`test_a_stalled_client_gives_way_to_other_ingests` had relied on this bug: its two small files no longer needed the stalled client's memory, and so it failed. It now sends 257, which declare no size.
An independent tester found the test wrong and the system right, since a stalled client must give way only to an ingest that waits for its memory, and the new form as strict: it keeps its timeout and assertions, and checks all 257 steps.
