# Exporting: nodes pass on stored blocks, and the client decodes them

## The problem

Nothing could be taken out of the store again. An export must be exact, bounded in memory on nodes of one core, able to go on at another node, and must send no raw cells between sites.
Its files must ingest again to the same cells.

## Options

| option | why not, or why |
|---|---|
| A job that groups by grid and step | It cannot give a swath. Its aggregates turn -0 into +0. Each value passes through exact sums and a merger, and results may cross sites. |
| Nodes decode, and send float64 | Eight bytes a value on the wire, where sparse rain is stored in under one. The decoding falls on the cores that jobs need. |
| Nodes send whole pieces | The least work for a node. But one hour would cost its whole bucket of 96, and the client would get deleted and replaced cells. |
| **Nodes send excerpts of pieces** | A holder copies the blocks of its own cells at the wanted steps, and decodes no value. The client already has the decoder. |

Only the last was built. The others fail a requirement, or cost more by plain arithmetic.

- **The snapshot** is kept by a job's record, so retention, drops and rights needed no new entry in the log.
- **Failover** needs no agreement on which cells have come, because writing a cell twice does no harm. The client names the pieces that it has only to save bytes. After a compaction or a split the names differ, and the cells come again.
- **Two passes.** The catalog knows neither a granule's number of cells nor a step's exact bounds, and NetCDF-3 needs its shape first. So the client keeps a part's excerpts in a temporary file, which is no larger than the stored data.
- **Ingesting again.** A dataset's reading names its producer's arrays and packing, and its levels may have come from attributes or GRIB codes. No plain CF file would fit that. So each file has a note of what the dataset knew,
  and the reader goes by the note if the file is as it was written.

## Measured

One node and the command, on 8 busy cores, once each. 121 steps of a 0.25-degree grid (125 million cells, 958 MB of NetCDF)
took 5.3 s, where their ingest took 6.7 s. With `TRIXEL_HEAP=256m` it took 5.0 s. A year of days on a 5-degree grid has under a million
cells, and still took 4.2 s. The likely cause is its many small pieces, but it was not profiled.
