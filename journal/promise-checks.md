# Checks of the promises

[An independent check](../testing/promises/README.md), written without reading the product's code, records what clients send and get while nodes fail, and judges
that by [the list of promises](promises.md). This page has what the list lacks, and every run.

## Promises that the list lacks

The list is frozen. These were found by comparing it with the amended contract and the documents, and are numbered on from it.

| # | promise | made in | how to check it from outside |
|---|---|---|---|
| P71 | Only an operator, with a token of its own, may change members, retention, splits or compaction, drop a dataset, or run `recover`. Without it they exit 2 and change nothing. This takes away the limit of P64. | C1; C4 | Send each with the other tokens; compare the settings. |
| P72 | A disk that hangs or gives errors is a lost disk: work goes on, and `status` does not count its copies. So is one that was restored, or is another node's. | C1 | Freeze or shut down a node's file system; swap two disks. |
| P73 | `status` never claims more than is true at that moment, for the catalog's seats as for the cells' copies. | C1 | Count the seats behind each claim; inflict the loss that it names. |
| P74 | `recover` founds the catalog again from the most advanced surviving log, loses no acknowledged ingest after a covered loss, and prints the last version that it kept. It is refused while there is a leader, or a voter that is silent and not named as lost. The old seats never vote again. | C4 | Lose a voter, and later a site and two more; freeze the one that knows most; bring the old disks back. |
| P75 | Failover does not lift the limit on bytes between sites, and a submitted job can still be fetched once its site is back. | C4 | Submit, kill most of its site, and watch `links.json`. |
| P76 | A federation survives more as it grows, and never less. | growth | Join and drain with nodes down; read `survives`, and inflict that loss. |
| P77 | Every format, filter and layout that the documents list is read. P31 allows a refusal. | README; datasets | Ingest sound files of each kind. |
| P78 | A result has the same values as NetCDF, Zarr or CSV. | C3 | Compare each with the reference. A difference is reported as a wrong answer. |

## Runs

Counts are of faults inflicted, writes acknowledged, and answers compared bit for bit.

| commit | seed | scenarios | faults, writes, answers | verdict |
|---|---|---|---|---|
| 1cf62f64 | 4, 6 and others | The first 22, in parts | not kept | `replaced-batch` broke P4 (B42). `rolled-back-majority` and `crash-and-roll-back` lost acknowledged ingests and forked the catalog (B1). |
| 1cf62f64 | 77 | The first 22 | 94, not kept, 2,885 | The same, and P44 in `link-bytes`: 0.7 MB crossed that no job counted. |
