# The check of the promises for release 0.4.0

Since 0.3.0 came a table of health, hedging by a timer, combiners, clients that leave a silent node, a stopping node's hand-over, three tile sizes, cells on demand, and groups that a holder finishes.
So [the independent check](../../testing/promises/README.md) was run again, on the product of 2dd909028. **No answer was wrong, no acknowledged write was lost, and no right leaked.**
Commands overran their timeouts, which is not resolved. Only 25 of the 80 scenarios ran.

## What is promised anew

The earlier lists are [P1 to P70](promises.md) and [P71 to P103](promise-checks.md). These come from the manual and the changelog.

| promise | made in | checked |
|---|---|---|
| A tile size never affects an answer. | datasets, Tile sizes | In every scenario. |
| A join of two sizes moves cells within a site, and never between sites. This narrows P45, and the brief's rule that all datasets' cells of one place and time share a node. | the same | In every scenario. Joins of one size must still move nothing. |
| Python's plain dataset gives each cell as it was stored, at one snapshot, from any site in its `url`. | python-cells | In every scenario, as P94, for whole datasets. |
| It has an export's rights, also once it is pickled. | the same | `revocations` |
| A long job with a small result uses every idle site, and counts nothing twice. | changelog | `combined-maps` |
| A stopping node hands over the lead, and finishes its calls. | changelog | `orderly-stops`: that nothing fails or is lost, but not that it takes 2 s. |
| Holders finish whole groups, with the same bits. | changelog | `large-result` and the clients' `maps` have such groups. No counter shows that a holder finished them. |
| A client leaves a silent node in half a second, and scans are hedged after 0.1 s. | changelog | Only that the answers stay right. |
| Tables of cells, picked stations, and xarray's semantics. | python-cells; python | No. |

## What the check gained

- Its grids would all have had `long` tiles, in one bucket, while its scenarios looked up and split only `base` tiles. So they would have struck the wrong holders.
  A seed now picks one of four mixes of sizes, the data spans an end of every size's bucket, and scenarios find and split tiles by size.
- A client fetches cells in Python, and a revoked user tries that road too.
- `orderly-stops` and `combined-maps` are new. The second visits each cell 450 times, since combiners need 3.3 billion visits at a site of ten processors. It fails if no combiner answers.

## Runs

Two ran at once, on a machine of 32 cores with loads of 100 to 550. The first two had four clients, and the others three. Seeds from 12100 on ran with
`JAVA_TOOL_OPTIONS="-XX:TieredStopAtLevel=1 -Dtrixel.vectors=never"`, since restarted nodes spent much of their processor time compiling. Those runs say nothing of the vector loops.

| seed | tiles of a, b, p | scenarios | faults, writes, answers | verdict |
|---|---|---|---|---|
| 12001 | long, longest, base | `during-split`, `orderly-stops`, `during-compaction`, `replaced-batch`, `tangle`, `covered-loss` | 24, 140, 257 | None broken. All 32 planted lies were caught. |
| 12002 | longest, base, long | `calm`, `stutter`, `during-widening`, `havoc`, `revocations` | 29, 222, 470 | None broken. |
| 12003 | base, long, longest | `combined-maps` | 6, 50, 88 | None broken. All five faults came during the job. |
| 12009 | long, longest, base | `large-result` | 7, 41, 97 | None broken. All five faults came during the job. |
| 12107 | base, long, longest | `expiry` | 4, 38, 61 | **P52**, by a wrong limit. |
| 12108 | long, long, longest | `frozen-leader`, `result-at-lost-site`, `link-bytes`, `quantile-at-wiped-site`, `during-repair`, `during-drain`, `rolled-back-majority` | 17, 96, 198 | **P44**, once. |
| 12110 | longest, base, long | `crash-and-roll-back`, `timeouts` | 11, 24, 27 | **P38**, five times. |
| 12112 | long, long, longest | `link-bytes`, `blackout` | 4, 13, 41 | None broken. |
| 12113 | long, longest, base | `expiry`, with its new limit | 4, 42, 67 | None broken. |
| 12114 | longest, base, long | `timeouts` | 7, 6, 13 | **P38**, five times. |
| 12115 | base, long, longest | `healing` | 3, 22, 50 | None broken. |

Besides, 371 exports and fetches of cells were compared.

## What was found

- **Commands overran a timeout of 10 s (P38). This is not fixed.** Each ended with exit 3. With ten frozen nodes first in the client's list, `run`, `submit` and `delete` took 18 to 23 s, `result` 23 to 25, and `ingest` 27 to 32.
  With only live nodes listed they took 12 to 14, 17 to 21, and 15 to 18. Frozen nodes added 6.3 and 4.1 s to a timeout of 5, where 5 is allowed.
  The loads were 190 to 450, and a plain `status` took 3 to 5 s in the first run. The client's search for a node is as in 0.3.0, and its delays stretch when it is starved. So starvation is our guess, but no run on a quiet machine has shown it.
- **1.03 MB crossed between sites that no job counted (P44).** This is [S11](../bugs/s11-unexplained.md) again, with a new clue. It came 25 s after two nodes had returned, and in that very window twelve nodes swept about 50 pieces each, or a few.
  A sweep of stray copies first asks their holders, also at other sites. So these are probably the sweep's bytes, and no job's; sockets were not read. On a new federation, with nothing to sweep, the scenario passed.
- **`expiry` had a wrong limit.** It allowed a fiftieth of the earlier bytes, and with long tiles that was less than the timeless grid that must stay: 459,362 against 462,570.
  Every node held exactly that grid's last ingest, and 76 bytes for each of its 128 pieces. The limit is now that sum, with no slack. An independent reading found it as strict.
- **Idle links carry 32 to 43 kB a second** in a whole federation, where the check's limit of 50 was set at twice what was seen.

## What was not covered

- Any change after 2dd909028, and so all of format 10.
- Mixed releases, a loss of power, and sites of more than five or six nodes.
- These scenarios: `repair-frozen-sources`, `too-few-holders`, `drain-wiped-voter`, `flapping`, `rolling-restart`, `rolled-back-voters`, `ordinary-token`, `job-texts`, `results-onto-a-full-disk`, `submitted-job-fails-over`, `lost-voter-then-site`, `recover-from-one-survivor`, `recover-then-old-seats`, `recover-then-loss`, `restored-in-place`, `restored-volumes`, `restored-machines`, `lost-voter-then-restored`, `cold-backup`, `restored-without-witnesses`, `swapped-disks`, `strike-when-whole`, `drains-with-a-spare-down`, `seats-change-unseen`, `crash-while-seating`, `new-voter-crashes`, `restored-first-node`, `join-during-drain`, `read-errors-on-last-copies`, `vanished-and-rotten-pieces`, `dead-disk`, `hung-disk`, `hung-leader-disk`, `large-stages`, `lazy-result`, `parallel-fetches`, `large-export`, `zarr-over-http`, `reused-summaries`, `lane-ingests`, `lane-commits`, `placed-mask`, `split-mask`, `saved-results`, `long-ingest-loses-holders`, `long-ingest-outlives-map`, `long-ingest-cut-off`, `long-ingest-too-few-holders`, `healing-tangle`, `catalog-backup`, `restored-dataset`, `tags-and-cancellations`, `spare-takes-the-seat`, `wiped-founders`, `full-disks`.
  Of them, the long ingests, `catalog-backup` and the two with damaged pieces were adapted to tile sizes, and have not run since.

## On the last commit

The check ran again on the product of d498a37c6, which has format 10. **No answer was wrong, no acknowledged write was lost, and no right leaked.**

Three runs in five now go without `--json`, and so may take a quorum read. About a quarter of all answers came before their job's record, and were judged like the rest.
A command takes a second to start, so the check sees staleness only if it lasts that long, as behind a partition. The revoked users' commands still pass `--json`.
Half of the seeds give each node three disks and each site three racks, marked * below. `lost-piece-disks` is new.

Seed 14000 ran at loads of 8 to 18, with the usual JVM. The others ran six at once, at loads up to 170, with the options of the earlier runs, and so without the vector loops. All had three clients.

| seed | scenarios | faults, writes, answers | verdict |
|---|---|---|---|
| 14000 | `timeouts` | 7, 10, 13 | None broken. |
| 14001 | `revocations` | 7, 125, 274 | None broken. |
| 14002 | `seats-change-unseen`, `drain-wiped-voter`, `cold-backup`, `restored-machines` | 14, 41, 90 | None broken. |
| 14003 | `lost-voter-then-site`, `lost-voter-then-restored`, `recover-then-loss`, `too-few-holders` | 15, 57, 102 | None broken. |
| 14004* | `frozen-leader`, `rolled-back-majority`, `tangle` | 19, 49, 93 | None broken. All 32 planted lies were caught. |
| 14006* | `lost-piece-disks` | 2, 32, 83 | None broken. |
| 14007* | `flapping`, `strike-when-whole`, `read-errors-on-last-copies`, `wiped-founders` | 15, 45, 89 | None broken. |
| 14008 | `lane-ingests`, `lane-commits` | 16, 239, 494 | No full verdict: the audit was stopped after 104 reads, none failed, and ten versions stayed unread. Nothing else was broken, and 363 large answers were right. |
| 14009 | `recover-then-old-seats`, `restored-without-witnesses`, `crash-while-seating` | 8, 25, 79 | None broken. |
| 14012* | `long-ingest-loses-holders`, `long-ingest-outlives-map` | 4, 57, 148 | None broken. The second missed its subject, since the ingest ended before the map changed. |
| 14013* | `rolled-back-voters`, `restored-in-place`, `swapped-disks`, `vanished-and-rotten-pieces` | 11, 117, 240 | **P8 and P11**, in the last. |
| 14013* | `vanished-and-rotten-pieces` alone, with only segments harmed, on a quieter machine | 2, 41, 67 | None broken. |
| 14014* | `catalog-backup` | 3, 18, 39 | None broken. |

- **`timeouts` passes on a quiet machine,** which supports the guess of starvation. With a timeout of 10 s, commands ended after 10.8 to 14.1 s.
  But an ingest whose list began with ten frozen nodes took 19.5 s, where the check allows 20, and its search for a node does not seem to count as waiting.
  [B378](../bugs/b378-bulk-ingest-outlasts-timeout.md)'s script passed beside it, after 72 s of the 75 that it allows.
- **A rotten `origin` file keeps its disk out, with a false reason (P8, P11). This is not fixed.** On a listed disk that file lies beside the segments, so the scenario flipped its bits too, which it was not meant to.
  All three disks of the node then failed with "its pieces belong to another federation", and stayed so. `status` told the truth about the copies, five were left, and all answers were right.
  The scenario now harms only segments, as it does on a node without listed disks. A checksum in that file would tell rot from a foreign disk.

**Not run on either commit:** `repair-frozen-sources`, `rolling-restart`, `ordinary-token`, `job-texts`, `results-onto-a-full-disk`, `submitted-job-fails-over`, `recover-from-one-survivor`, `restored-volumes`, `drains-with-a-spare-down`, `new-voter-crashes`, `restored-first-node`, `join-during-drain`, `dead-disk`, `hung-disk`, `hung-leader-disk`, `large-stages`, `lazy-result`, `parallel-fetches`, `large-export`, `zarr-over-http`, `reused-summaries`, `placed-mask`, `split-mask`, `saved-results`, `long-ingest-cut-off`, `long-ingest-too-few-holders`, `healing-tangle`, `restored-dataset`, `tags-and-cancellations`, `spare-takes-the-seat`, `full-disks`.
Of the first 25, only five ran again. No job here is large enough for long chunks, no site for the spared leader, and no scenario loses a rack as such.
