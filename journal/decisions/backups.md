# Backups of the catalog, and undoing a drop

## The problem

The only backup was a copy of a node's `dir/catalog`. It named pieces that compaction replaces within minutes, so a copy from the night before lost old cells too.
A drop freed its pieces within a minute, and nothing undid it.

## What a backup is

It is the state transfer that a lagging node gets, with the bootstrap record and a SHA-256. Putting it back makes one node a survivor without a seat, and the existing recovery does the rest.
So the gap in the version numbers, the fencing of old voters and the choice of the most advanced log needed no new code. A node with a later catalog simply wins.

## Keeping its pieces

| option | |
|---|---|
| Pin its version, as a job does | Not built. A compaction changes no version, and would still remove the batches that the backup names. |
| Stop compaction and moves for 7 days | Not built. With a daily backup they would never run. |
| Let a recovered node offer whatever it has as hinted copies | Not built. It mends moves, but the children of a split cannot be joined into the piece that the backup names. |
| Let nodes keep every piece older than the latest backup | Not built. With a daily backup, nothing would ever be swept. |
| **A hold for each removed batch, moved slot and split tile** | Each lapses 7 days after the backup that was the latest when it was made. The sweep looks up holds only for pieces that it would otherwise remove. |

The first plan held only removed batches. But after a move or a split, the backup's tile map names holders that have swept their copies, and the new holders would sweep theirs once that map was back.

A backup takes two entries. With one before the copy, a batch committed in between would be named and not held. With one after, a batch removed in between would be.

**The price** is space: a week of compacted sources, and of whatever moved. A full disk that is relieved by a new node stays full for that week, hence `backup --release`.
Sweeping held pieces whenever a disk is full would spoil a backup without anyone knowing.

## Undoing a drop

A dropped dataset was already kept for running jobs. It is now also kept until the version before the drop expires, and `--purge` gives the earlier behaviour.
A restoration takes a version. The versions in between are refused, since the name may have meant another dataset then, and so is any write that had not seen the restoration.
