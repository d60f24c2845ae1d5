# B1023: full disks for pieces refused stages

**Found by** an independent check.

**How it showed.** A job with a stage of 130 kB exited with `DISK_FULL`, while `dir` had 69 GB free.

**Cause.** Temporary files in `dir` asked whether there was room for pieces.

**Fix.** Stages, kept results, spools, summaries, pages, gathered halos and the scrub's mark ask `hasRoomInFolder`.

**Test.** `AilingDisksTest` for the store, and `test_full_disks_for_pieces_refuse_no_stage` for a job.
