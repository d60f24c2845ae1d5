# Removing pieces, and full disks

Until now nothing left a disk. An ingest whose client died kept up to six copies for ever, and so did stand-ins: after a
site's outage a tile had eight copies instead of six. A full disk had only ever been injected, and only under the
segments. The options below were weighed by argument; only the chosen ones were built. Runs were on a shared machine.

## Telling a dead client from a slow one

Safety needs only the bar: the log orders it against the commit. The question is when to propose one without spoiling an
ingest that runs for hours.

| option | cost | why not |
|---|---|---|
| Each node times its own last piece | none | An ingest can send to other nodes for hours, or wait for copies and send nothing. |
| The client pings every node | a call to each of up to 1,000 nodes | A node that is cut off from the client, but not from the catalog, bars a healthy ingest. |
| An expiry by the log's clock | a write every 2 minutes | That clock may jump 10 minutes at one stamp, and a bar could beat the first renewal after an outage. |
| **A lease in the log, judged by each node's looks** | the same | |

An ingest that ends within 2 minutes writes nothing more than its commit. A dead one costs each node that has its pieces
four shared writes, and at most one bar. A bar is kept for ever, since a piece can be arbitrarily late.

The first version counted a look as soon as a lease had changed, without asking whether the catalog worked. After an
outage that left the client three looks instead of four. `SweeperTest` found it.

## Handing back

The copy rule alone would let a stand-in go once five holders had the piece. We wait for all six, and have each read its
copy: that costs one read of the piece at each holder, and never trades a sound copy for a damaged one. Holders are first
asked only what their index says, so one that lags for days costs the others no reads. An entry covers about 2,048 tiles.

## Removal on the disk

| option | why not |
|---|---|
| Tombstones in the segments | They need room on a full disk, and must outlive every older segment. |
| Marking a record in place | Writes into sectors that hold acknowledged pieces. |
| **Deleting the key, and saving the index** | A lost index brings dead pieces back. They are immutable, so that is only waste, and the sweep after a rebuild removes them. |

At first only the quarter rule chose segments. In the first test with a killed client, the nodes of the other sites had
received 40 pieces or so, and kept their space for good: 1.29 MB stored against 1.21 MB live. Small segments are now
rewritten whatever that frees.

**That limit must not shrink with the disk.** `test_full_disks_refuse_ingests_until_there_is_room` once waited 600 s for a refused
ingest's space. We suspected the bar, the lease or a rewrite without room, on the full nodes. We repeated that part of the test on
four cores, listing every segment, and it failed once in 15 times. The bar and the sweep had worked, and the full nodes had taken nothing. A node with
85 MiB free was left with one segment of 2,155,746 bytes, of which 1,823,705 were live, as before the ingest.

- The client's retries had stored the same pieces again and again, so that node was rewriting segments all the time. Its last rewrite
  happened to put its old pieces beside 332,041 bytes of the refused ingest, and nothing more.
- Those were 15% of the segment, under the quarter. And "small" was a 32nd of a segment's full size: 8 MiB on a real disk, as the
  format's page said, but 192 KiB on the test's 96 MiB. So no rule ever chose that segment.

"Small" is now 8 MiB on any disk, since it bounds the cost of a copy, which does not depend on the disk. `ReclaimTest` has the same
segment. Rewriting every segment with a dead byte would copy 256 MiB to free one piece, so a large segment may still keep up to a quarter. The first
failure left no listing: that it had this cause is inferred from its symptom.

A test of readers during rewrites found `has` saying no for a piece that had just moved: it looked at the index, and then
at a list of segments from which the old one had gone.

## A really full disk

We guessed that RocksDB and Ratis would fail their writes, and resume by themselves. On a 96 MiB tmpfs, filled to the last
byte under five nodes, neither did:

| what happened | now |
|---|---|
| The catalog's RocksDB said "Writer has previous error" to every later write. | It is opened again when 16 MiB are free. The write that failed may have reached its log by then, so the replica reads its head anew. |
| Ratis, while stopping, repeated a failed checkpoint without a pause: 2.8 GB of log in a few minutes. | The failure is an `IOException`, after which it gives up. |
| Asked for a vote, Ratis replaced the file that holds its term with an empty one. | A voter stops below 256 KiB free. |
| A voter that looked at its disk before the ballast's thread did stopped voting, with room to be had. | It has the ballast dropped, and looks again. |
| A voter that cannot start gives up its seat. On a shared disk all would have, and none could have given them new ones. | It waits for 2 MiB instead. |
| Clients went to a node that could no longer follow the log, and waited there before trying another. | It says that it is not ready. |

The ballast is small, 8 MiB a node, because every local cluster writes it too.

## Two features that met

Loans were not listed for timeless tiles, and the commit judged a stand-in's tiles by the first of them. Then
[long steps](long-bounds.md) gave one batch tiles of both kinds, with the timeless first. Its loans went unlisted, and the
stand-ins swept copies that the commit had counted on. A review found this by reading; neither the simulation nor chaos has
long steps. With the fix (`413b2f1`) taken out, the test of an ingest with a site down in `tests/faults/test_lost_site.py`
loses 26 tiles of a monthly field.

## What is left

- A voter looks at its disk twice a second. One that is asked for a vote in between still loses its seat, and is given a
  new one. If that befell a majority at once, the catalog would need an operator.
- Opening the catalog writes out up to 16 MiB of recent state, compressed. If that is more than the ballast, a start on a
  full disk fails with an error, and has to be repeated once there is room.
- Rewrites are not paced, and their cost to jobs has not been measured.
- Replaced and deleted units are never collected.
