# Transposing an ingest through a scratch file

## The problem

Since only nodes cut, the main job had taken 1.4 to 2.2 times as long, and every bulk load was compacted afterwards, at twice what
loading it had cost. A batch was a 64th of the heap, 16 MiB on a default node. A step of the 0.1-degree rain is 3 MB, so a patch had 4 steps
where it may have 32, and a tile had two dozen pieces for a bucket. A larger heap brought the speed back, but that changes the
collector and every cache too.

To tell the two apart, we loaded four days at `517434b7` with one heap, restarted the node with another, and timed the main job. These are processor seconds, one
run each on eight cores of an overloaded machine, with compaction off.

| | scanned with 1 GiB | with 10 GiB |
|---|---|---|
| cut with 1 GiB | **0.96** | 0.69 |
| cut with 10 GiB | **0.45** | 0.47 |
| cut through the scratch file with 1 GiB | **0.42** | |

So it was the layout. A large heap hides a part of a bad one, and gains nothing on a good one. In wall time the job went from 0.142 s to 0.064, by
`./trixel bench peers --only trixel --jobs main --warm-up 20`, with no other change to the scan.

## Options

| option | verdict |
|---|---|
| Give ingests more of the heap | A bucket of rain is 280 MB and one of a dense field 1.5 GB. No share of 1 or 2 GiB holds that. |
| The client sends a band of rows at all steps of a bucket | Not built. Archives have a file for each hour, often compressed a step at a time, so each file would be opened and decoded once for every band. Rows do not follow trixels, so a tile would still have several pieces. Every other client would keep the slow layout. |
| The client transposes, in its memory or on its disk | Not built. It moves the same problem to every client, and to a machine that we know less about. |
| Compact straight after the load | It is the second pass that we wanted to be rid of: six holders each decode and write everything again. |
| **The node spools encoded frames to its disk** | Chosen. The wire does not change, so earlier clients and the Python client get the same layout, and so do swaths. |

Frames are spooled once they are encoded, which is a ninth of the bytes of rain as floats. The file is never synced, and is gone within seconds or minutes, so
little of it need reach the disk. Writing and reading it costs about 0.3 ns a cell of rain and 1.2 of a dense field.

The heap holds only where each *group* of patches lies at each step. A group has up to 16,384 values of one trixel, so that a read is worth its system
call, and 32 steps of it take 4 MiB at most. Pieces are planned from those lengths, which bound their sizes, and are put together, verified and sent one at a time.

- **A batch ends by the buckets that steps go to, not by the steps.** With the default halo of an hour, the first and last step of a bucket are in its neighbours too. Ending by
  steps would give each tile three pieces, two of them with one step. So the steps that the next bucket needs are copied into the next spool.
- **Only while times rise.** Files in random order would otherwise end a batch every ten steps. Once a time has gone back, everything waits until the spool is full.
- **Each record has a checksum.** A bit that the disk flipped would otherwise get a valid checksum in its piece, in all six copies.

## Many layers, and wide rows

A band had to fit the heap with all its layers. So 137 levels at a quarter of a degree gave patches of 4 rows on a default node, which is the same fault
in space, and a row of over 16 MiB was refused. Such a band is now spooled as it comes, and read back in windows of 32 rows and some columns.

We first meant to encode a few layers at a time instead. That needs a step's frames in several records, and a way to end a batch between them. Windows
need nothing new after the source, and a window of one row is in the order of the stream, so it serves points and a full disk without any spool.
Curvilinear grids of many layers still get bands of fewer rows on a small heap. Their patches have all their cells and steps, but are thinner.

## Small ingests that span many buckets

They had no group for compaction, since compacting one with a bucket's others would make every search of the times in between find them all.

- An ingest of a few distant times, such as today's hour and a correction of last month's, now makes a batch for each.
- Other long batches are grouped by their span, within a factor of 4, and are compacted if more than half of their buckets are the same. Without that rule
  the batches of a coarse bulk load, 64 buckets each and a few megabytes, would be written again for no fewer pieces.

A long batch is still never compacted with a short one, so a tile may keep one piece for each class of span.

## Wrong guesses

- The first run after the change showed no gain: 0.129 s. It had 12 s of warm-up on a machine with a load of 60, and the compiler had not finished.
- We took the lengths of frames for a good enough bound on a piece. A field that seldom changes compresses thirtyfold, so it got many small pieces, and a second pass after all. Now, if a tile
  seems to need several pieces and its largest group shrinks by half, its groups are encoded once more, only to be measured.
- The cutter kept every spool until it was closed, so that it could close their files. With sinks that never closed a batch, that kept all frames on the heap. The test of the widest halos found it.
