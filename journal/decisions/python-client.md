# The Python client

Scientists work in notebooks, and every step used to be YAML, a subprocess and a file. The client had to need no Java, add at most 20 ms
to a small job, and give the very results that the command writes. [Its measurements](../measurements/python-client.md) have a page of their own.

## It speaks gRPC itself

Wrapping the command would have written nothing twice, but it needs Java, and pays a JVM's start for each job. HTTP needs a port that
nodes lack. So the failover logic exists twice, in Java and in Python. No other option was built.

gRPC for Python has no hook for checking a certificate. The client therefore makes one plain TLS handshake, sends nothing, takes the last certificate
of the chain, and compares its SHA-256 with the token. That certificate is then gRPC's only root. The authority's certificate is public, so the hash
alone proves nothing: one test has an impostor append it to its own chain, and checks that no call arrives.

## Nodes describe their results

A result has bounds, a grid mapping, long names, units and a snapshot's name, and all of these were changing while the client was written. Deriving
them again in Python would have been stale at once. Instead the node encodes the `ResultTable` that the Java writers use, and xarray decodes that as it
would a file. `snapshot_id`, classes and steps that are not on the hour then reached Python with no change to that code. The header is sent only on request, since it holds
three float64 for each value of an axis.

Python still has its own three writers, on netCDF4, zarr and pandas. Only the NetCDF one takes blocks. The other two copy from it, which costs disk and time but needs no reordering.

## Generated code is not in git

Committed protobuf modules go stale, and a test that compares them would fail on every edit of a `.proto`. The build generates them, and so does each test run.
One commit did take them in by accident, during a rebase that came before their line in `.gitignore`. The next removed them.

## One value says what may combine

Each lazy array is formulas on a *frame*: selected cells, or the groups of a reduction. Operands combine if their frames are equal, and that is the whole rule
of alignment. A stage is named by its reduction and not by its formulas, so a mean and a maximum over the same groups share one stage and one scan.

Two things were less plain than they looked:

- A job visits a cell once for each level. If one entry has levels and another has none, pooling the levels would count the second several times. Such an aggregate now takes only the first visit.
- A mask moves into the job's `where` if every aggregate has it, which keeps the fast scanners and the units. The first version missed a mask that held another mask, because it rewrote the inner one first and no longer recognised the outer.

Two levels of a swath cannot be combined without a join. An implicit `nearest` join at 0 km would do, but gives another cell's value where two cells share a position and a time. So it is refused, with that remedy.

## Omitted limits

They are the dataset's coverage at the job's snapshot. The first question to the catalog fixes the snapshot, and the job is pinned to it.
The catalog's own summary could not be used, since it may be ahead of the version that the node reports. It serves as a hint: the node reads only the batches at the
two ends, and walks over all of them only if the snapshot does not reach that far.

A swath's box comes from its tiles, so nothing new is stored, and old datasets have one too. It is loose: the tutorial's swaths lie between 35 and 62 degrees north, and their box runs from 22 to 68.

## Data in memory

Writing a temporary file for the command would reuse the readers, but needs Java. So an `xarray.Dataset` is streamed as plain cells. xarray has already decoded it, and
what is left is to find positions and times, and to describe the variables so that the node can refuse another level or unit. That is a small second reader. It refuses what
the Java one would repair, such as values outside their range and an ocean model's repeated columns. A test stores ten kinds of dataset both ways, and then ingests each into the other's dataset.

## A job's state

| option | why not |
|---|---|
| Write `done` or `failed` to the log | One more entry for each job, and a job whose coordinator died would run for ever. |
| Ask the job's home node | Needs a call between nodes, and has no answer once that node is gone. |
| **Compute the job ahead again, at whichever node is asked** | Chosen. It is quick where mergers have kept the chunks, and it revives a job that nobody drives. |

Computing ahead ignores a chunk that fails, so at first a failed job would have been called done. Mergers now say which chunks they kept, and the rest are fetched and dropped, which
brings out the error. Only a cancellation is written to the log.
