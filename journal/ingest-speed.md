# How fast a grid is ingested

## The problem

The aim is 50 million cells/s for each client core, from uncompressed files, through `./trixel ingest`. Cutting alone ran at
70 to 140 in a warm loop ([encodings](encodings.md)), and yet the command managed 8 to 25. `perf` on the whole client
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

## Left to do

- **Acknowledgement** at the site farthest from the catalog's leader takes [4.3 round trips](../docs/performance.md), not 3.
  By the code, three waits follow each other: describing the dataset catches up with the leader, then come the copies,
  then the commit. The first could run beside the second, on the node's own view. That changes which error a client gets
  when there is no quorum or the dataset was just made anew, so it needs the fault tests; it is not built.
- Cutting waits while a batch is sent, but for its last six parcels. Overlapping them would cost one more batch of memory.
- The entry node's check of a parcel was not profiled. It copies each piece twice.
- The three real fields that are [too large](encodings.md#size) still are.
