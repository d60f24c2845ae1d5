# Verifying what a loader sends

Bulk loaders [have since been retired](../bugs/b26-loader-answers-by-node.md). The verifier remains, for the pieces that nodes cut.

## The problem

Nodes checked a piece's checksums and bounds, and believed the rest. A bare client with the common token showed what that allowed. A false
`top`, a piece under the wrong tile and a doubled patch all committed, and gave wrong answers with exit status 0. A second `Replicate` under a
committed id turned an old snapshot's sum from 20 into 3,996. Receipts copied from another ingest got an ingest of nothing acknowledged.

Cutting in the client stays, for bulk loaders with a token of their own. They are still trusted for halos, and not to double cells.

## Pieces: verify once, at the entry node

| option | cost | verdict |
|---|---|---|
| Every holder verifies | six times as much | No: nodes trust each other already. |
| Decode the cells and cut them again | as much as the streaming call | It would leave no reason to cut in the client. |
| Unpack each frame with the vector kernels, and compare | not measured | They give float32 only, and a young JVM runs them slowly or not at all. |
| **Compare packed offsets a word at a time (SWAR), and look up owners in the cutter's own map** | below | Chosen. |

```
java @scripts/jvm.options -Xmx3g -cp "$(ls -t .build/*/trixel.jar | head -1)" org.trixel.bench.load.VerifyBenchmark
```

One thread's processor time, in ms for each stored MB: the median and range of three JVMs, on 32 cores with a load of about 45. The first run, in ms for
the whole day, includes compiling and the grid's map; rain and the imager come first of their kind.

| a day of | MB | before: a copy, checksums and bounds | now | first run |
|---|---|---|---|---|
| rain | 72 | 0.60 (0.57-0.65) | 1.09 (1.00-1.28) | 376 |
| the dense field | 382 | 0.25 (0.24-0.25) | 0.49 (0.49-0.61) | 296 |
| temperature | 66 | 0.28 (0.27-0.36) | 0.57 (0.53-0.65) | 46 |
| cloud, a mask | 5 | 6.0 (5.1-6.0) | 3.7 (3.2-4.4) | 60 |
| the imager, a swath | 49 | 2.8 (2.7-2.9) | 6.3 (6.1-7.4) | 673 |
| the sounder, a swath | 12 | 2.8 (2.6-3.3) | 7.6 (6.1-8.3) | 90 |

Grids cost the entry node up to half a millisecond more for each MB, beside the 7 to 8 that [the busiest node took](../measurements/ingest-speed.md#the-second-round). Part of the
price is paid by reading blocks straight from the request into one buffer, where each piece and then each block was copied, and by no longer turning
planes into codes to check them. **Swaths cost 3.5 to 5 ms more.** In a profile, a third of all was locating each cell of the patches on a trixel's edge, and a quarter was finding doubled cells.
Whole ingests were not timed for this note.

**Bounds.** A header takes up to 50 times its length in the heap, so one of 16 MiB could have ended a node. The cutter now ends a batch at a header of
512 KiB or at 131,072 units, and nodes refuse more. Time cannot be bounded by a parcel's size, since honest blocks can expand a thousandfold. So decoded bytes are
counted, up to 16 GiB, and the work gives way to jobs and stops when it is cancelled.

## On young nodes

An ingest within the mix had become 0.1 s slower than at `42d8abd`. We logged the times of its calls on a quiet machine, in three runs of each commit with a warm-up
of only 12 s. Cutting, relaying and committing took about as long as before. **Verification took 0.1 to 0.6 s for the swath and the rain, and 1.3 to 2.9 s for the first swath
at a node that had verified only grids.** The old check of checksums and bounds had taken about 0.2 s. Those first hours took 3.9, 3.2 and 2.4 s, against 1.6, 1.5 and 1.2.

Optimised code verifies the imager's hour in about 20 ms, and the quick compiler's in 160. A node among large jobs stays with the second for long, and shares its cores.
That does not explain all of the 2.9 s.

| option | verdict |
|---|---|
| Leave the halos out of the map of owners, where they were found and thrown away | Kept. Not timed alone. |
| Unpack several positions from each word, mark cells without a `BitSet`, and find a point's side without making vectors | Kept. With the quick compiler alone, the imager's hour went from 104-206 ms to 96-117, on a busy machine. |
| Copy a parcel while it is verified | No: holders would store pieces that nobody has verified. |
| A larger share of the cores | No: small jobs would pay for it. |
| Smaller parcels, so that verifying overlaps relaying; or rehearsing swaths as a node starts | Not tried. |

[Timed again](../measurements/earlier-performance.md#timed-again), with a warm-up of 30 s, the median hour took 1.07, 0.91 and 0.96 s, against 1.29, 0.72 and 0.86. So **the 0.1 s is not won back**. With later
bounds on memory it [grew to 0.3 s](../measurements/earlier-performance.md#with-the-parent-memory-budget).

## Warming up the verifier

We logged each ingest's steps in the mix again, three runs of each commit. Cutting and committing took as long as at `42d8abd`, and the path has no more round trips.
**Verifying an hour of rain took 0.34 to 0.64 s, and 1.1 to 1.6 s in the first hour.** Warm, its 3 MB take a few milliseconds. Each hour enters at another node, whose
verifier is still interpreted and whose maps of owners are empty. The rain is cut last, so it also waits while the other four datasets hold the two verifiers that a heap of 1 GiB allows.

| option | verdict |
|---|---|
| Relay a parcel while it is verified | No. A holder could keep unverified bytes under a key that later commits. |
| Smaller parcels | Not tried. They hide little of a cost that is paid once, and would use more far connections, which start slowly. |
| Rehearse made-up pieces as a node starts | Every node would pay, even in a small federation that has no loader. It would fill no map of owners either. |
| **A holder verifies the first large parcel of each dataset again, as upkeep, and fills that grid's map** | Chosen (`VerifierWarmUp`). |

It is bounded: one parcel at a time, under a lease that it never waits for, some 8 MiB of verifying a dataset, and 16 datasets in a node's life. The entry node verifies as before.

In three more runs the rain then took **0.05 to 0.17 s, and 0.14 to 0.36 s in the first hour**. [Against `42d8abd`](../measurements/earlier-performance.md#with-warm-verifiers) the mean hour is level, and **the median
still 0.1 s slower**, which is about what verification now takes. A node that has stored no loader's parcel of 256 KiB since it started is as cold as before.

## Receipts and manifests: seals

The entry node returns a statement of what it found and of the receipts that it got, under an HMAC. The committing node builds the manifest's batches from
those, so there is nothing in them for a loader to get wrong. No call between sites is added, and no seal enters the log.

| option | verdict |
|---|---|
| Each holder signs its receipt | It proves that bytes are there, but not that the manifest describes them. Receipts could no longer be joined by node. |
| The entry node remembers what it verified | A loader uses six nodes, and commits at any. They would have to ask each other, and to survive restarts. |
| Add up MACs of single facts | Times, cells and bytes cannot be recovered piece by piece from a batch's totals. |
| A signature by the node's own key | No shared secret, but a certificate in each seal. A node that is taken over can write to the catalog anyway. |
| A seal for each parcel, all sent with the commit | A batch has up to 40, each with its own receipts and steps, so the largest ingest would shrink severalfold. |
| **The same, but a node merges them once a loader has 1 MiB** | Chosen. A short ingest never makes that call. A merged seal is under a quarter larger than its part of the manifest (`SealsTest`), so the largest ingest that fits one request shrinks by a fifth at most, for batches like that test's. |

The key is derived from the authority's, so a node that joins later gets it with its certificate.

## Write-once, and replicas that differ

A holder claims a parcel's keys, compares them with what it has or is writing, and refuses other bytes. It takes no new key for an ingest that it knows to
have committed. A refusal is passed back, where any other failure would bring in a stand-in, and the entry node abandons the ingest.

Our first plan acknowledged an identical repeat without writing it. But a cancelled put stays in the disk's queue after it has given up its claim, and could
then land on top of a piece that had just been given a receipt. So repeats were written, behind it. That filled disks with dead space while an ingest waited for a missing copy. Now they are
written only from a cancelled put until the next put has landed, which shows that the queue is past it. The sender also backs off, from 0.5 s to 4 s.

That leaves a holder which missed the sealed piece, and is given another before it hears of the commit. We first thought that this took a
fault, but a split or a move between the two parcels makes such holders too.

| to close that too | why not |
|---|---|
| A digest of each piece in the catalog | 16 bytes for each of a batch's 128 or more pieces, whose footprint now takes a few. The pieces of split tiles have no fixed bytes. |
| Log each parcel's digest before it is stored | A round trip between sites, and a log entry, for every 4 MiB. |
| Keys made from the content | A piece's key is its batch's ordinal and its tile, throughout the catalog, repair and compaction. |

It takes a loader that means harm, and such a loader can already send halos that disagree with their cells. So it is stated as trust.

## What a later check found

- **A step of 6 h committed into a dataset of 1 h sums.** That check ran in the cutter, and so in the loader. The verifier now makes it too. Of the rest of
  `SchemaCheck`, it had the geometry, timing and number of layers already. Names, units, levels and the calendar are not in a piece, and a
  curvilinear grid's digest needs all of its positions at once.
- **A true halo copy in two batches counts twice.** An honest granule can span batches that share a tile, so nodes could tell only by comparing
  cells' indexes across batches. Seals would have to carry those, and grow with the cells. A count would not do, since nobody knows how many
  copies to expect without cutting again. It is stated as trust.

## Why a doubled halo copy stays trust

A doubled copy is one case of a halo that disagrees with the cells that other tiles own. A check for doubling alone would not stop a loader that means harm. It can give the
second copy another index in its swath, which makes it an invented cell with the same effect, or change the first copy's value.

| option | verdict |
|---|---|
| Seals carry a digest of each halo patch, and the commit refuses a repeat | It catches only identical patches. Another index, or another division into patches, passes. |
| Count a grid's copies against its map | It misses wrong values, and a swath has no map. |
| Scans skip a partner whose unit and index they have met | A set in the inner loop of every join, and invented cells pass. |
| A multiset hash in each seal: add each owned cell once for every tile that should have a copy, and subtract each copy | Sound, and of fixed size. But it decodes and hashes every value, and finds every cell's halo tiles, which is most of cutting. |
| Throw a loader's halos away, and gather rims | Sound. It is cutting again too, with calls between nodes, and joins would be slow until it was done. |

We built neither of the sound ones. Cutting costs an entry node [10 to 20 ms more for each MB](streaming-ingest.md), where verifying a grid costs 1 or less, and makes an ingest take 1.15 to 1.5
times as long. An operator who will pay that has it already: give nobody the loader's token.
