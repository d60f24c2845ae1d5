# Loading an archive with one command

**The problem.** `ingest` took a list of files, and was atomic. Ten years of hourly files do not fit on a command line, one bad file among them lost hours of work,
and after an interruption nothing said what had been stored.

## How to know that a file is stored

| option | why not |
|---|---|
| Skip a file whose steps the dataset has | A corrected file would never be stored. |
| The same, if the file is older than the commit | Another file may have given those steps. |
| A local list of finished files | It goes stale with a `delete`, a replacement, a dropped dataset, a restore or a new federation. |
| A checksum of each file in the catalog | It works from any machine. But each repeat reads the whole archive, and the manifest, compaction and the format's gate would all change. |
| **A local list of each file's version, checked against the catalog** | Chosen. |

The catalog already knows which version wrote each unit, through compaction too. A file is skipped only if its status is unchanged and the version that it was stored as, by its full
name, still owns all its units. So the list may be lost, torn or shared by several federations, and the worst outcome is a second ingest. It needs no lock and no sync.

Size and time of modification are not enough, since `cp -p` and `rsync` restore both. So the time of the last change of status and the inode count too. The price is that a copied or moved archive is stored again.

## Groups

A group ends at the edge of a time bucket, so that each bucket is cut once. Its size follows the pace of the last group, towards a minute, because a fixed size is either too many versions on a large
federation or too much lost work on a small one.

Headers are checked in the client, with the node's own check, so most bad files cost no upload. Damage within a chunk shows only when it is read. Dropping one file and trying again would cost a group for each
damaged file, so the first failure has the whole group read through. Halving finds what only a node can refuse, such as a namesake.

The first design let a later file replace an earlier one's step, as separate ingests do. But then the earlier file is no longer stored, so the next run stores it again, and the dataset changes at every run.
Such files are refused, unless `--keep-last` gives an order.

## Measurements

The archive had 10,000 hourly NetCDF-4 files of 200 x 400 cells, 387 MB in all. The machine was shared, at loads of 40 to 130 on 32 cores, so these are single runs, and processor times mean more than waits.

| | wait | the client's processor time |
|---|---|---|
| The first version, to one node, before ingests had lanes, under a profiler | 79 s | 124 s |
| A repeat that skips all 10,000 | 2.6 s | 3.8 s |
| The last 5,729 files, to three nodes, one of which was killed and restarted, with two files damaged within their chunks | 27 s | 74 s |

After an interruption and that second run, the sums of all 9,994 sound steps equalled numpy's, and the six others were those that it listed.

Opening files was 70% of the client's samples, since small files have few cells for their headers. Each is opened twice: for its header, and for its cells. The lanes' own pass over headers is answered from memory.

| change, timed alone in one thread with the command's JVM options | before | after |
|---|---|---|
| Remembering the words of names, a variable's coordinates and the last grid's order (these three were not timed apart) | 5.9 ms an opening | 4.3 |
| Unshuffling into an array of ints, and not through a `VarHandle`, on a grid of 1800 x 3600 with zlib | 19 ns a cell | 12 |
| Converting a swath's time once for each row, and not for each cell | 87 ns a cell | 51 |

The JVM's default compilation opened files in 2.6 ms and read swaths at 35 ns, but its compilers took more than that saved, at up to 3,000 files. So the launcher's options stay.

Each open file had a fifth of the heap for chunks, which was safe only while one was open at a time. Open files now share two fifths.
