# Direct reads, and what a tile and a call cost outside the scan

[On 180 machines](../measurements/where-the-time-goes.md) a node spent 2.4 s loading pieces and serving calls for each 3.3 s of scanning. The targets were 0.1 ms a tile and 0.2 ms a call outside the scan.
**Neither is met.** Cold bytes became cheaper, and calls a little. The rest is the number of calls, which [longer chunks](#what-is-next) would cut.

**Direct reads are no longer in the product.** They saved a fifth of a cold job's processor time on the stand-in below, but [on 180 machines](../measurements/faults-on-180.md#the-ten-years-cold) the ten years took 18.0 s with them and 17.7 without.
No whole job of any test was large enough to reach them, and they had buffers, leases and threads of their own. Commit 98ac77de added them, and 2dd90902 has them as they last were.

## The stand-ins

- **One node** of one processor held 20 days of the bench's rain and cloud: 640 tiles and 1.43 GB, which is a node's share of the ten years. Before each cold job its segments were evicted, and its cached headers had expired.
- **Four such nodes** held 160 days at half a degree, in tiles of level 0, with chunks cut to one bucket. So a tile had about its usual cells, and a call had two tiles, as among sixty.

Times are the threads' processor time. The machine had a load of 15 to 120 on 32 cores, so rivals ran in turn in the same processes, by a switch that is not in the product. None of this has run on the real machines.

The first reproduces the problem. Warm, a job took 2.1 s in scans and 0.85 s on virtual threads; cold, 2.4 and 2.0 s.

## The roofline of a tile

A tile has 2.2 MB. A small C program read 400 MB in shuffled ranges of 2 MiB, and copied them on in blocks of 16 KiB. Nanoseconds of processor a byte, one run each:

| | cold | warm | evicting | |
|---|---|---|---|---|
| Advice, and copies from a mapping, as the store does | 0.48 | 0.09 | 0.2 | |
| `pread` into a reused buffer | 0.51 | 0.15 to 0.22 | 0.15 | It would need no mappings, but makes warm scans 4 to 9% slower. |
| `O_DIRECT` into a reused buffer | 0.12 | 0.12 | 0 | 0.24 to 0.40 in ranges of 256 KiB, and 1.0 in ranges of 32 KiB. |
| A mapping of huge pages | 0.17 to 2.1 | 0.08 | 0.01 | Three runs, with ranges of three sizes. Two were slow, we think from memory that the host had to supply anew. |

So a warm tile's bytes cost at least 0.2 ms, and a cold tile's 0.27 ms where they cost 1.5. The target of 0.1 ms can hold only for what is left beside them.

## What we changed

| change | its own gain |
|---|---|
| A job whose share of a node's reads exceeds an eighth of the machine's memory reads uncached ranges with `O_DIRECT` (`ScanTraits`, `DirectReads`). | The cold main job took 3.15 to 3.49 s, against 3.80 to 4.24, in five runs each. As one mean map, 2.56 to 2.71 against 3.14 to 3.33, in three. It also evicts nothing, which these runs do not count. |
| Its buffers are huge pages. | The reading threads, with about 0.1 s of idle ones, took 0.33 to 0.54 s, against 0.58 to 0.75, in runs that were not in turn. Pinning pages had been a quarter of their profile. |
| A large job's turn on a core lasts up to 16 ms and not 2, and its first has two tiles. | On the four nodes, virtual threads took 690 ms for 760, and sockets 438 for 486: medians of 11. That trial's first turn had up to four tiles, of calls that had about two. |
| What a job's scans have in common is worked out once at a node. | Within the noise: 760 ms for 780 on virtual threads, and 486 for 452 on sockets. |
| Ranges of up to 2 MiB. No streams or clocks in choosing the next tiles. Hand-written hashes of tiles. A rectangle's runs share its extent. | Not measured apart. The last three were about 6% of the real machines' samples outside the scan. |

All together, the old and the new build ran twice in turn on the one node, warm, with the same answers:

| ms of processor for each job | before | after |
|---|---|---|
| The main job: virtual threads, which also merge and send; scans | 951, 990; 2,238, 2,351 | 684, 587; 2,203, 2,013 |
| A series of 20 days, four at once: both together | 35, 32 | 39, 32 |
| A regional map, likewise | 35, 31 | 34, 33 |

That is 0.9 to 1.1 ms a tile outside the scan, from 1.5. On the four nodes a call with its two tiles and its merging still takes about 7 ms at both ends, under that load and with the compilers still at work.
With 15 places of each segment of one node overwritten, and all jobs reading directly, the four nodes gave the same bits, and that node put its damaged pieces in doubt.

### Who bypasses the cache

A direct read costs about what a hit does, so for the processor caching pays only after some twenty hits. For the disk it pays at the first, and one disk cannot feed many cores.

- **By the job's size**, which we took. A job that fits reads as before, so its repeats are as warm as ever. The price is that a job which is over the limit, but would just have fitted, stays cold when it is repeated.
- **On a second touch**, as 2Q does, would need no estimate and would help the mix too. But every job's second run would be as slow as its first, and scans that share a read would each make it. Not built.
- **A cache of the node's own**, with all reads direct, would replace mappings, advice and faults by one mechanism. It must be sized where nodes share a machine, is empty after a restart, and lacks what was just ingested. Not built.

The mix's jobs are nearly all under the limit, so only the longer turns help them.

### Buffers

They are only a shortcut, as the mapping is. With no buffer, or after any error or short read, the range goes through the page cache, and that read reports what is wrong. Checksums are checked on the copy, as before.
A scan that fails, or reads ahead in vain, does not release its buffers, so one may be taken back after 10 s. A reader looks after each copy whether it still had the buffer, since another block would pass its own checksum.

A ring that overwrites its oldest bytes would need no release. But cores go to the earliest chunk and not to the oldest read, so it would overwrite what was still waiting.
Jobs that bypass the cache keep short turns, since a hundred waiting scans with two tiles each would not fit.

## Wrong guesses

- **That some part of a call is dear.** The profile is flat. Code that runs once between two scans finds the processor's caches cold, and mostly has not been optimised: one look-up in the index took about 50 µs.
- **That packets are wasted.** A call takes about three with data, and two acknowledgements. Sending the trailers with the last reply could save at most one of each, and was not built.
- **That the copy from the mapping could go.** It is the first touch of the bytes, which the checksum would otherwise pay for, at about 0.15 ns a byte for a least 0.09.

## What is next

1. **Fewer calls.** With chunks four times as long, so eight tiles a call, the four nodes' virtual threads took 369 ms for 760, their sockets 211 for 486, and they sent 499 packets for 806.
   It needs a flag in the job's record, since all nodes must number chunks alike. Only real machines can show what it costs a lone job's tail, and the mergers' memory.
2. **One read for a whole piece**, when a job reads nearly all of it. A cold piece now takes two look-ups, a read of its header's page, three small reads from the cache, and a second loading if it was read ahead: by the profile, 0.3 to 0.45 ms a tile.
3. **The header cache counts 400 bytes for each patch**, though the runs of a rectangle share their shape. By their real size it would hold two or three times the pieces.
