# How fast a grid is ingested

## The problem

The aim is 50 million cells/s for each client core, from uncompressed files, through `./trixel ingest`. Cutting alone ran at
70 to 140 in a warm loop ([encodings](../decisions/encodings.md)), and yet the command managed 8 to 25. `perf` on the whole client
showed why: our first guess, the encoder, was the smaller part.

| share of the client's processor time | rain, 622 M cells | temperature, 100 M |
|---|---|---|
| the JVM's two compilers | 32% | 48% |
| the main thread: starting, reading, marking missing cells | 29% | 18% |
| the pool: mapping, encoding, zstd | 24% | 20% |
| the collector | 9% | 6% |
| gRPC and TLS | 5% | 7% |

Every figure here is processor time on a 32-core machine that others loaded to between 150 and 390, with the client on 8
cores. Elapsed times meant nothing there.

## What was kept (5b1d954)

The stored bytes are the same as before.

- **Strips.** A step of 26 MB was allocated and copied three times, and then encoded from main memory while the reader
  waited. Now about 1 MB is read at a time, in one call where the file is flat, and others encode it while the next is read.
  A strip is never shorter than the file's chunks, lest they be decoded over and over. `CutterTest` compares the two ways.
- **Float32 stays in 32 bits** (`FloatEncoder`), words without a mix of zeros are not compacted, and codes are packed in
  pairs without a branch. Float64 and packed values take the plain path, which `FloatEncoderTest` compares it with.
- **Missing cells** are looked for only in runs whose largest magnitude could be one.
- **The optimising compiler is kept to the loops**, by the launcher's higher thresholds. It had compiled 847 methods, the
  largest of them Netty's. A program that uses the Java client sets its own options, and does not get this gain.
- **Survivors are tenured at once** (added after that commit): 13.2 s in place of 14.1 for two days of the dense field, in two pairs of runs.

| seconds; three pairs of runs side by side, cores swapped | before | after | M cells/s a core |
|---|---|---|---|
| rain | 18.8, 19.4, 19.5 | 12.1, 13.0, 12.6 | 32 → 49 |
| cloud | 7.9, 8.2, 8.1 | 5.2, 5.0, 5.0 | 12 → 20 |
| temperature | 12.4, 11.7, 12.2 | 7.1, 6.7, 6.9 | 8 → 14 |

One run of `./trixel bench peers --only trixel`, before the change to tenuring, gave rain 52, dense 29, cloud 21 and
temperature 15, with exact answers. So **only rain reaches the aim**, and barely. For the small fields it allows 2 s, and
`trixel dataset list` alone took 1.4. The dense field sends 1.5 GB, and its profile is flat: the pool 29%, the main thread
20%, gRPC and TLS 18%, the collector about 17%, the compilers 14%.

## Tried, and not kept

Single runs on temperature with the old code, which took 11.5 to 13.1 s with the JVM's defaults and 7.7 with the thresholds.

| option | seconds | verdict |
|---|---|---|
| Only the quick compiler | 7.4 | As good for 100 M cells, but it makes no vector code, which long ingests need. Not measured on those. |
| A directives file that names the packages to optimise | 8.0 | No better, and a list to keep up. |
| Not replaying the start-up cache's profiles, alone | 12.2 | We suspected these of the needless compiling. They were not the cause. |
| Huge pages | 12.2 | What the program saves, the kernel spends. The same on the dense field. |

## The second round

On a quiet 32-core virtual machine (AMD EPYC), seed 71, `25f8967` and `16eb35c` in turn, three times each. The commits between
hold other work too; storing masks as planes made cloud dearer to encode, and larger. Every answer was exact.

```
./trixel bench peers --only trixel --jobs main,dense,mixed --warm-up 0 --repeats 1
./trixel bench peers --only ack,bulk --days 2
```

| | before | after | aim |
|---|---|---|---|
| rain, M cells/s a client core | 41.8, 34.0, 36.2 | 61.3, 62.8, 66.4 | 50: met |
| the dense field | 22.2, 18.4, 25.0 | 41.8, 39.1, 42.8 | **missed** |
| cloud | 7.9, 9.2, 7.8 | 18.9, 17.7, 22.4 | **missed** |
| temperature | 5.7, 6.8, 7.1 | 17.3, 15.3, 17.2 | **missed** |
| size over Zarr with zstd, in that order | 0.95, 1.14, 1.10, 1.18 | 0.95, 1.14, 1.27, 1.18 | 1.3: met |
| acknowledgement at the slowest site, longest round trips | (4.3, an earlier run) | 3.2, 2.5, 3.1 | 3: **missed twice** |
| bulk load by one client, Mbit/s of 1000: new nodes | 280, 314, 341 | 467, 465, 428 | |
| warm nodes | 338, 433, 465 | 606, 649, 604 | |
| the busiest warm node, ms for each stored MB | 14.8, 11.9, 10.7 | 8.2, 7.3, 8.2 | |

The gains were not timed one by one there. The figures below are single runs or profiles, on three cores of a shared
machine at loads of 7 to 190, and mean little within a fifth.

| kept | evidence | price |
|---|---|---|
| Mapping cells to trixels by their heights over the edges (87db8df) | cloud's map, 1.3 s → 0.1 | `GridMapTest` must hold it to the rules |
| Cells gathered in runs, and classified as ints (f03ed9e) | with the last, and no counters: rain 12.7 s → 8.4 | |
| No branch and call counters in the quick compiler's code (522072c) | cloud 5.2 → 4.0; threads fought over them | only through the launcher |
| A strip is encoded by the thread that read it, from a reused array; a piece is sent in parts (fc10bdb) | dense 16.3 → 13.5 | at most three threads encode a flat file |
| A larger young generation (cc311f6) | with a like setting, dense's collections 2.1 → 1.7 | |
| Bytes are counted before zstd is tried (986e609) | zstd had taken 1 s to fail on dense | none on six real files, which kept their sizes |
| Long frames are sent as they are (16eb35c) | dense 14.2, 13.7 → 12.1, 13.1 | |

**Wrong guess:** that loops over `floatToRawIntBits` ran on vectors. By their times they did not; the floats are now copied to ints first.

| not kept | result |
|---|---|
| Compressing a sample to judge a block (fc10bdb) | Still 0.6 s on dense: zstd's tables cost more than the bytes. |
| A start-up cache for ingests alone | Cloud 4.8 → 4.4, for 13 s more in every build. Replaying its profiles: 5.3. |
| Other thresholds, less inlining, the serial collector, a small young generation, huge pages | No better. |

**The small fields cannot reach 50 on this JVM.** That allows 100 M cells 2 s, and about 2.2 go whatever their number: the
compilers 0.8, the JVM with its cache 0.4, gRPC and TLS 0.45, and 0.13 each for the launcher, the options, HDF5 and zstd's bindings.

### Acknowledgement (15dbf7c)

Describing the dataset, the copies and the commit followed each other. Now the client goes by its node's view and asks the
catalog meanwhile; it needs that answer only to judge a failure, since the commit refuses a dropped dataset or a narrow halo.
The price: without a quorum, pieces are sent before the ingest fails.

What is left depends on where Raft has its leader. By the delays alone, the slowest site needs 2.0, 2.3 or 2.7 longest round
trips, for a leader at the first, second or third site. Young JVMs and syncs add some 60 ms, or 0.5.

### Bulk loads (5dda190)

The entry node checks each parcel and sends it four times, at twice the cost of any other node, and cutting waited for sending.
Now a batch is sent while the next is cut, long ingests take turns at up to six nodes of the site, and a node takes 8 MiB ahead
on a socket. The rates above include the client's start and its first batch. Relays take turns, so they were not timed apart from
holders: the six far nodes, which each store a third and relay a third, take 5 to 6 ms for each MB of the dataset. All nine take about 56.

So 180 GB should cost some 10,000 core-seconds, a minute of 180 nodes, and the links should set the pace: at best 24 minutes
from one site at 1 Gbit/s, and 8 from three. That is an estimate. The 45 Mbit/s once seen on real machines was **not reproduced**. The
emulator has no slow start, so keeping each node to three relays a site, for warm connections, is reasoning and not a measurement.

`./trixel bench load --days 8` made and ingested rain at 51 M cells/s a core under a profiler, with its start. The generator was left alone.

## A slowdown that we could not find again

Three runs had put rain a tenth below `42d8abd`. We suspected the estimate of the halo's cost, the accounts of bands, the new checks on files, and classes missing from the
start-up cache. None showed in `perf`: each kind of thread took about the same time in both commits, the estimate takes 1 ms once warm, and fewer classes
come from outside the cache (763, against 801). One commit's own runs differ by over a tenth, so most of it was probably noise.

We removed a scratch array for each bitmap, which was 100 MB of garbage for two days of rain, and a count of a band's cells at every step. Then, in turn on a quiet machine,
each figure the median of three commands:

| M cells/s a client core | `42d8abd` | after |
|---|---|---|
| two days of rain | 39.8, 40.2, 42.8 | 39.8, 45.6, 42.4 |
| four days | 54.2, 62.0, 65.9 | **58.7, 59.1, 60.8** |
| two days of cloud | 9.8, 11.9, 12.6 | 9.9, 11.8, 11.0 |
| two days of rain, [in a later series](../measurements/earlier-performance.md#timed-again) | 37.1, 48.8, 45.1 | 47.9, 49.4, 47.3 |

Huge pages, a smaller young generation, other compiler thresholds and not relocating the start-up cache were all within the noise. A pool of three threads saved 5% on rain and nothing
on cloud, and was not kept, since files with large chunks use all the cores.

## Left to do

- The dense field's profile is flat, and a quarter of it is gRPC and TLS, in frames of 16 KiB.
- Passing the catalog's lead to the most central site would meet the aim for acknowledgements everywhere, and shorten jobs too.
- An entry node does not bound the memory of the parcels that many clients send it at once.
- A mask is first encoded as codes, and then again as planes. Packed values take the plain path.
- The three real fields that are [too large](../decisions/encodings.md#size) still are.
