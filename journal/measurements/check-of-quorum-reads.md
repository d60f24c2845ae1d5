# An independent check of quorum reads, format 10 and long chunks

Its author wrote none of the code. The machine had a load of 110 to 270 on 32 cores throughout, so nothing here is a timing.

## Quorum reads

The [mended argument](../decisions/quorum-reads.md#3-the-protocol) was read against the code, and no fault was found in either.

| tried | found |
|---|---|
| Real voters in one process, three or five and two that join, for about 20 minutes over five runs. Every node read by a quorum all the time, beside one writer. Some voters got no entries, learners were not fed, and a quarter of the nodes gave no tails. Meanwhile came restarts, wipes, restored disks and machines, drains, joins, and 29 recoveries despite a leader. | Of about 73,000 reads that succeeded, none missed an acknowledged version or an earlier read's. About 1 in 80 began at a replica that was behind. |
| Three node processes, 20 to 120 ms apart, under three each of partitions, kills, freezes and wipes. Five clients ran small jobs, while 79 ingests replaced the cells. | 5,528 jobs were answered before their records, and 96 after. None was stale, went back or had another version's value. Nine failed with a clear error. |
| A job and a description at each of three nodes, just after a grant was revoked through one of them, twelve times. | All were refused. |
| Jobs at three nodes beside six drops that purge, each followed by a new dataset of that name. | 1,011 answers were right, and 24 jobs were told that there is no such dataset. |

The random runs are not kept, since they cannot be repeated exactly. Two directed tests are, in `StaleReadersTest`, and each catches a planted bug:

| test | planted bug |
|---|---|
| A voter that missed a commit | One settled answer is enough. |
| A node that ran on while all voters were restored | The histories are not compared. |

The second takes some doing: restored voters wait for a node that says that it is ahead, so it must not answer them.

By reading alone:

- No cache or stage is keyed by a job's id without its record. Stripes are asked for by id, and a job with stripes is written first.
- Each listing of batches is checked against collection afterwards, and an empty page of statistics leads to such a listing.
- A cancellation is a change, so a read brings it, and it is checked before an id is found to be taken.
- Nodes of formats 8 and 9 discard `may_record_later`, and send no `is_unrecorded`, which clients read as recorded. No mixed federation was run for this.

Left as they are:

- In Java, `JobReport.job()` throws after its client was closed, but only if the record had not arrived by the layout.
- Tests that pass `--json` take the written path, as most fault tests, the chaos runs and the recorder of promises do.
- One `recover --restored` of 30 had no leader after 100 s, and said to run it again. The run had no log, and its seed did not repeat it. No read was stale meanwhile.

Not tried: a frozen relay among several of one site, fifteen voters, and a coordinator that really dies half way through a result of several chunks.

## Format 10

**A rack passed the gate, and stopped every node of the earlier release.** A new node wrote its own join past `requireFormatOf`, and a leader of the new release appended it.
The journal had said, from reading alone, that the catalog refuses such a node. On processes, with two upgraded nodes and one of `2dd909028`, the newcomer joined, and the old node
stopped at "field 170 of MemberRecord". It would have done so at every start. The gate is now in `CommandWriter`, which every write passes. That fix was read, and not run again on processes.

## Long chunks

A job's record has the length of its chunks, and a client that resumes an unrecorded run has a new record made. If the lengths differ, its finished chunks are misnumbered, with no error.
A margin of eight times between a small job and one with long chunks does not rule that out, since compaction changes the estimate of one snapshot. A job whose text allows long chunks is therefore written first.
This was found by reading, and not reproduced. So was a second point: Python's `open()` would have computed and kept eight times as much for one day.

## Changed tests

| test | verdict |
|---|---|
| `test_zarr_over_http.py`, put on base tiles for one count | Not as strict. It took 44 other cases off the default tiles, and hid that a day lies in four chunks there. The module is back on long tiles, and the count is made for both sizes. |
| `test_warm_up.py`, without hedges | Stricter than the one before. |
| `test_disk_errors.py` and `test_hung_disks.py`, with `--json` | As strict: they take the path that they took. |
| `test_failed_calls.py`, and the simulation's `Accounts` and `Users` | They only add checks. One more throw of the dice in `Users` shifts every schedule. |
| The promise check's `expiry` | The limit was a fiftieth of the earlier bytes, which long tiles took below what must stay. It is now just what must stay. |
| Its judge of P45, and `replaced-batch` | Cells may move within a site in a join of two tile sizes, as the manual says. Between sites, and for one size, it is as strict. The job that must fail now reads the dataset whose tile is lost. |
