# S10: a vote on a disk that had just filled cost the seat

**How it showed.** By reading. A voter stops when its disk is nearly full, but looks only twice a second.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** If Ratis cannot write a new term or vote, it still renames the empty file over the old one. The disk then counted as corrupt, and needed a new seat, which takes a working catalog.

**Fix.** Before the disk is examined, an empty file is written again from the disk's mark, which has every term and vote that anybody has heard of. The log is compared with the mark as before. After a reboot there is no mark: the file gets the log's last term,
and the disk is unproven, so [its floor](b01-restored-disk-votes.md) stands for the vote.

**Tests.** `DamagedFilesTest`, with and without a reboot. `faults/test_space.py` fills the disks of a majority again and again while they start and vote.

**Cost.** None.
