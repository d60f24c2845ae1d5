# B26: a bulk loader could give one version two answers

**How it showed.** A loader's piece reached one holder, which went down. The loader sent other values under the same key, and committed: that version summed to 3,996 or to 20,
by which nodes were up. A loader that left out a halo copy made a join miss its partners, with exit status 0. Cells that it doubled counted twice.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** A loader cut its own pieces, and chose their keys. A holder compared a piece only with its own copy, and the node that verified a parcel saw no other.
[We had left both as trust](../decisions/verifying-loaders.md).

**Fix.** Clients no longer cut. Every ingest is [streamed](../../docs/guide/streaming-ingest.md), so a node cuts each cell and its halo copies once, under an id that it draws for that attempt.
A retry with other cells, another halo or another tile map has another id, and so other keys. A step or granule that comes twice is refused, as it is in files.

| option | verdict |
|---|---|
| Digests of the pieces in the commit, and a multiset hash of the halo copies in each seal | It changes the catalog's format, and the hash costs a node most of what cutting does. |
| Nodes throw a loader's halos away, and gather them | It leaves keys with two contents, and doubled cells. |
| **Retire the loader's cutting** | Chosen. It removes the case, and with it seals, their key and the loader's token. |

`Replicate` stays in the protocol, and is always refused with the remedy for an old client. `MergeSeals`, `Renew`, `Abandon` and `Commit` are gone. `TRIXEL_LOADER_TOKEN` is ignored,
as are `seal_key` and `loader_token_sha256` in an older `node.yaml`.

The seals of a commit could add 0.2 GiB to the budgets of a node of 1 GiB, which [otherwise come to its heap](../../docs/design/guarantees.md). That known issue went with them.

**Tests.** `hostile/test_retired_loader.py` and `AuthInterceptorTest`. The tests that used a loader's calls to overload a node now do so with streams and job texts.

**What the fix broke.** An independent tester found that default nodes now refused grids that a loader took, such as ERA5 with 11 variables on 37 levels and a halo of 100 km.
A whole row had to fit in a batch with its halo copies, and was measured as float64. Now a grid's row is halved by columns, as a swath's was (`BandPart`), and is measured by the type that it has.
`hostile/test_wide_rows.py` shows both. A row that is larger than a batch as it is sent, and a file of over 100,000 steps, are still refused: see the README's known issues.

**Cost.**
- A bulk load took [1.15 to 1.5 times as long](../decisions/streaming-ingest.md) when streamed, and two to four times the entry node's processor time. Its cutting gives way to jobs. The figures for loads and
  ingests in [performance.md](../../docs/design/performance.md) are of loaders, and were not measured again.
- [The stream's limits](../../docs/guide/streaming-ingest.md#limits) hold for everyone. A node of 1 GiB takes one large ingest at a time, in batches of 16 MiB, and others wait or go to another node.
  A row that does not fit in a batch as it is sent needs nodes with a larger heap. An ingest that fails over sends all its cells again.
- The clients' protocol lost four calls. No stored format changed.
- Measured together with all other fixes from `f1cad19a` to `687e9a68`, by three runs each, in turn, of `./trixel bench mix --days 2 --swath-days 1 --warm-up 15s --duration 30s` on 32 quiet cores.
  No job failed, and every checked bit agreed. Which fix cost what is not known, though the ingests' figures are most likely this one's.

  | | before | after |
  |---|---|---|
  | An ingest during the mix (two a run) | 1.0 to 1.6 s | 5.0 to 10.8 s |
  | Loading two days of all five datasets | 15 to 21 s | 22 to 23 s |
  | Large jobs an hour | 125 to 131 thousand | 94 to 113 thousand |
  | Small jobs, p50 | 0.19 to 0.27 s | 0.20 to 0.22 s |
  | Small jobs, p99 | 0.48 to 0.74 s | 0.56 to 0.63 s |
