# What a short command costs

## The problem

In the [chaos test on four cores](critical-path.md), even `compaction`, which reads one setting, took 8 s. A command gets about a tenth of a core there,
so its own start is half of every wait. We profiled it with async-profiler and `perf`, and read the log of class loading.

## What we found, and did

Shares are of `status --json`, which took 0.82 to 0.92 s of processor time.

| | share | remedy |
|---|---|---|
| The JVM's start, with 7,500 cached classes | 22% | None |
| The quick compiler | 17% | None. Thresholds 3, 6 and 15 times the usual cost the same. |
| picocli. Its classes are of Java 5, which the start-up cache leaves out, with ours that use them. | 17% | The build gives them stack maps (`scripts/UpgradeClasses.java`) |
| Checking one ECDSA signature in the interpreter, and compiling that arithmetic | over 10% | The authority's key is RSA, of 3,072 bits and so as strong. Nodes' keys stay P-256. |
| Jackson's `ObjectMapper`, and a date format for a log that is off | 8% | `JsonAnswer`, on Jackson's generator; no format |
| Unpacking Netty's native libraries, and loading epoll, which clients do not use | 6% | Unpacked once, by the build |
| The launcher, with its checksum of all sources | 6% | None |
| In `ingest`: 400 classes generated for zstd's foreign calls; jHDF, which the rehearsal never used | 10% and 5% of that command | The library's JNI variant; a NetCDF-4 file in the rehearsal |
| In `cluster`: a node's cache, of twice as many classes | | The clients' cache |

Processor seconds, as medians of 3 to 7 alternating runs on a busy machine:

| | before | after |
|---|---|---|
| `status` | 0.82 | 0.65 |
| `run` of a small job | 1.03 | 0.84 |
| `ingest` of one small NetCDF-4 file | 1.52 | 1.04 |
| `cluster heal` | 0.64 | 0.48 |

We had hoped for half. What is left is flat: class initialisers of gRPC, Netty and the JDK's TLS, none over 7%.

**The price.** Making the authority's key takes about 2 s once (0.7 to 4.6 s with the quick compiler alone; 0.3 s for 2,048 bits, which is weaker). An `authority.key` from
before this change cannot admit nodes.

## Options that we left

- **A resident daemon**, as Gradle has, would remove nearly all of it. But killing a command would no longer kill the client, and users would have to manage it.
- The quick compiler alone saves another 8 to 10% of a small `run` or `ingest`, and would slow large ones.
- Huge pages cost more (0.98 s), and the serial collector saves nothing that we could measure.

## Wrong guesses

- That parsing durations without `BigDecimal` would save its initialiser's 2.5%. `Duration.multipliedBy` and the YAML parser run it anyway, so we took that back.
- That raising the class files' version was enough. Stack maps are only made when asked for, and until then the JVM fell back to its old verifier.
