# The check of the promises, with the features of release 0.2.0

[The first check of this release](promise-check-of-0-2.md) did not reach lanes, HTTP, summaries, users, healing, exports, placed masks, backups or saves. It also left out 51 older scenarios, and the planted bugs.
So the contract and the documents were read again, which gave [sixteen more promises](promise-checks.md#promises-that-the-list-lacks), P88 to P103.

[The independent check](../../testing/promises/README.md) now has fifteen more scenarios. Most strike one kind of request with five faults in turn: kills, freezes, a cut, empty disks and old disks.
One more client exports datasets and reads results over HTTP in every scenario, the old ones too. Some of the product's code was read, to find the sizes at which lanes and placement begin, and to mend what was found.

## What was found

No answer was wrong, no acknowledged write was lost, and nobody read or wrote without the right. Two lesser faults were found, and both are mended. [The last run](#the-last-run) broke two limits on time, and one of those is mended too.

- **[Old versions forgot the job that saved them](../bugs/old-versions-forgot-their-saves.md)** (P98). `dataset show --snapshot` had an empty `made_by` once a later save had replaced that one.
- **A revoked user was told to have the catalog recovered** (P92). Ten nodes refused the token, and five that were cut off had not heard of the revocation. The client passed over the ten as if they were dead,
  and exited with 3 after a minute. Both clients now give the refusal if no node that takes the token reaches the catalog, and more refuse it than take it.
  To believe any one refusal would be simpler, but one address of another federation would then fail commands during every election.
- **An ingest through lanes is slow to get past a fault. This is mended only for a site that is cut off.** One of 75 million cells took 13 s undisturbed, on a machine at a load of 130 to 220. It took 33 s with three lanes killed, 34 s with its site wiped and restarted,
  66 s with its site dead, 87 s with four nodes frozen, and 130 s with its site cut off. It showed 98 or 100% for most of the last three. Each was timed once, and each was exact.

## Runs while the scenarios were written

They had one to three clients, beside the one that downloads, at loads of up to 320 on 32 shared cores. Counts are of faults, acknowledged writes to the small datasets, and answers compared bit for bit, with exports and reads over HTTP.

| commit | seed | scenarios | faults, writes, answers | verdict |
|---|---|---|---|---|
| 6700c96d | 6101 | `revocations`, `zarr-over-http`, `restored-dataset`, `large-export`; `saved-results` was interrupted | 29, 150, 975 | None broken. |
| 6700c96d | 6102 | `reused-summaries`, stopped before its audit | 6, 31, 214 | The scenario was wrong. Its jobs had no `region`, so all 115 results had the whole globe, where it expected a part. |
| 6700c96d | 6103, 6104 | `lane-commits`; `saved-results` | not kept | Void. Each was stopped after five minutes, midway. |
| 6700c96d | 6105 | `healing`, `placed-mask`, `reused-summaries`, `lane-ingests` | 25, 141, 992 | None broken. `placed-mask` failed by itself, since it asked for a version before its driver's first. |
| 6700c96d | 6106 | `catalog-backup` | 3, 15, 83 | None broken. The judge first failed on reads over HTTP of versions that the recovery undid. It now leaves those out. |
| f3c9083d | 6107 | `parallel-fetches` | 6, 38, 242 | None broken. |
| f3c9083d | 6108 | `tags-and-cancellations` | 7, 8, 20 | The scenario was wrong. Another client wrote just before the first tag, so version 10 was tagged, and 9 was rightly refused. It now stops the other clients first, so it checks tags and cancellations without load. |
| f3c9083d | 6109 | `saved-results` | 8, 36, 131 | **P98**: the scenario failed on the empty `made_by`. |
| f3c9083d | 6110 | `placed-mask` | 8, 33, 200 | None broken. |
| f3c9083d | 6111 | `lane-commits`, `healing-tangle`, `dead-disk`, `hung-disk`, `hung-leader-disk` | 41, 219, 1,044 | None broken. |
| f3c9083d | 6112 | `rolled-back-majority`, `crash-and-roll-back`, `during-drain`, `drain-wiped-voter`, `blackout`, `lost-voter-then-site`, `recover-from-one-survivor`, `recover-then-old-seats`, `swapped-disks`, `seats-change-unseen`, `crash-while-seating`, `restored-machines` | 37, 157, 524 | The judge was wrong, once (P90). It blamed a new node for refusing a connection before `add-node` had returned. It now allows that. |
| 5d7239ef with the first mend | 6113 | `saved-results` | 8, 32, 284 | None broken. |
| The same | 6114 | `revocations`, now with replaced tokens and transfers | 6, 40, 254 | **P92**, twice: the false error above. |

## The known and the planted bugs

All 50 cases of the first 42 bugs' scripts ran at 6700c96d, and none showed its bug. One first failed to set up, for lack of `libfaketime`.

All nine planted bugs that one machine can show were caught. Those of the chaos test ran at 6700c96d, with seed 1, and the two narrow halos at f3c9083d. `skipped-sync` needs a real loss of power, and was not tried.

| patch | violations of the check that it names |
|---|---|
| `unlisted-hinted-copies`, in its first run since it was rewritten | 7 of `saved` |
| `double-count` | 5 of `exact` |
| `dropped-halo` | 13 of `exact` |
| `early-acknowledgement` | 1 of `saved` |
| `unproven-switch` | 50 of `goes-on` |
| `unpinned-jobs` | 12 of `kept` |
| `stale-snapshot` | 10 of `fresh-snapshot` |
| `narrow-in-space`, `narrow-in-time` | 1 and 4 failed tests of halos |

## The last run

It had the code of 3dde8bdb, with both mends. Up to six federations ran at once on 32 cores, at loads of up to 290. They covered all fifteen new scenarios and three old ones,
with 119 faults, 711 acknowledged writes and 3,746 answers. No answer was wrong, and no acknowledged write was lost.

| seed | scenarios | faults, writes, answers | verdict |
|---|---|---|---|
| 6114 | `revocations`, `saved-results` | 14, 125, 534 | None broken. |
| 6201 | `lane-ingests` | 8, 107, 558 | **P38**, once. |
| 6202 | `lane-commits`, `split-mask` | 16, 118, 727 | None broken. |
| 6204 | `reused-summaries`, `parallel-fetches`, `zarr-over-http` | 18, 124, 1,021 | None broken. |
| 6205 | `catalog-backup`, `tags-and-cancellations`, `expiry` | 14, 56, 153 | **P52**, in `expiry`. |
| 6206 | `healing`, `placed-mask`, `healing-tangle`, `havoc` | 33, 95, 366 | None broken. |
| 6207 | `large-export` | 6, 37, 221 | None broken. |
| 6208 | `covered-loss` | 1, 21, 62 | None broken. |
| 6209 | `restored-dataset` | 9, 28, 104 | None broken. |

Neither scenario was changed.

- **An ingest through lanes was still running after 180 s, and was killed (P38).** Its site had been cut off, and undisturbed it took 18 s. The logs show five tries at that site, one after another, of 11 to 54 s each.
  The client reached another site about 145 s after the cut, and was storing parts there when it was killed. `LanePool` leaves a site only after four failures in a row, and cells that a cut-off lane merely takes reset that count.
  It now drops all lanes when one lacks its copies or the catalog, and the usual failover finds the next. With that mend, its author ran the scenario on the same seed, with four clients in place of two.
  The ingest took 51 s, and no promise was broken. The machine was less busy then: undisturbed, the ingest took 7 s.
- **2.06 MB stayed on the disks for the two minutes that `expiry` waits, against a limit of 0.59 (P52).** The cause was not established. The excess lay on exactly the eight nodes that were neither frozen nor wiped in the last fault.
  That fits an ingest whose coordinator was wiped, since its pieces are swept only after ten minutes. Three ingests were under way at that wipe.
  We ran a copy of the scenario twice, on seeds 6205 and 6215, prepared to wait for the sweep, but neither left any excess. So a leak is not ruled out.

`unlisted-hinted-copies` was caught again on this code, with 5 violations of `saved`. The other planted bugs were not tried again, though the chaos test's workload has changed since their runs.
Of the 63 old scenarios, 15 ran only on f3c9083d, and 45 in none of the runs on this page.
The judge caught all 32 planted lies in the history of seed 6209.

## After the last mends

The authors ran these scenarios, unchanged, on the final code (edcc57c7), with seeds 6301 to 6306 and two clients: `covered-loss`, `replaced-batch`, `timeouts`, `parallel-fetches`, `zarr-over-http`, `lane-commits`, `reused-summaries`, `during-split`, `large-stages`.
They had 44 faults and 216 acknowledged writes, and compared 509 small answers and 494 large ones. No promise was broken.
