# Checks of the promises

[An independent check](../../testing/promises/README.md), written without reading the product's code, records what clients send and get while nodes fail, and judges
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
| P79 | Reports and result files give a snapshot's full name, and `--snapshot` checks it. No restore or recovery gives one full name two answers. | C1; guarantees 2 | Repeat jobs by full name. Go back to a backup, write again, and ask for a lost name. |
| P80 | A job with all its stages reads one snapshot, and is exact. A lost part of a stage is computed again, and an unreduced stage never crosses between sites. | analyses | Compare with numpy, while the data is replaced and the stage's nodes fail. |
| P81 | Any node serves any part of a confirmed job, always at its snapshot. The Python client skips dead and frozen nodes, and resumes at another. | C4; python | Open a result lazily, replace its data, and read parts while nodes fail. |
| P82 | `recover --restored` is allowed despite a leader, and keeps all that the backup held. No version's number is given twice after it. | C4; recovery | Restore a cold backup. |
| P83 | In a federation under three sites of five, voters that cannot tell a reboot from a restore wait for `resume`. | C4; recovery | Restore the first machine to a time before the others joined. |
| P84 | Nodes that hold pieces never found an empty catalog, nor join another federation. | recovery | Erase every node's `catalog`, and watch the pieces. |
| P85 | A federation is upgraded one node at a time, while work goes on, and every version keeps its bits. Until it is finalized, any node can go back. A node that cannot apply an entry stops. | C1; upgrades | Mix two releases under load. |
| P86 | Once a removal has completed, the removed member's key gets nothing from any member. This takes away the limit of P58. | C1; guarantees | Start the removed node beside a wiped one. |
| P87 | A granule that has a stored one's name, but does not meet its times, is refused without `--replace`. | C2 | Ingest such a file. |
| P88 | An ingest that many nodes cut is one version, wholly in or out, and as safe as any. It outlives its lanes and its site. Versions that it passes over read as the one before. | streaming-ingest; guarantees 2 | Replace a large grid while its lanes fail or its client dies, and read it all the while. |
| P89 | A result that comes from many nodes at once is whole and of one snapshot, whichever of them fail. | architecture; python | Fetch every cell of a grid that is being replaced. |
| P90 | Over HTTP a result has a result file's values, at any node. A chunk that cannot be had is an error, and never 404. Only a job that is unknown, cancelled or expired gets 410. A signed address holds through restarts. | C6; http | Read results as Zarr at every node, also as it comes back with an old or empty disk. **Limit**: GDAL takes a dead node's chunks for missing. |
| P91 | An answer has the same bits with and without summaries. None can be out of date, a damaged one is merely absent, and their folder may be deleted at any time. | C3; reuse | Run related jobs at new and old snapshots while steps change, disks go back, and summaries rot. |
| P92 | Once a user or a grant is revoked, or a dataset restricted, no node takes that write or new job. Within 5 s every node in touch with the catalog refuses earlier results too, also by signed address. The same holds for a dataset's former owner, and, but for signed addresses, for a token that was replaced. | C6; C7; users | Revoke while nodes are out, and ask those as they return. **Limit**: until it has caught up, a node may serve an earlier job. |
| P93 | Only its owner, operators and those granted can read a restricted dataset or a result of it. No fault gives or takes away a right. | C7; users | Ask every node throughout, as a stranger and as one who is granted. |
| P94 | `export` writes exactly the cells of one snapshot, goes on at another site if its own lacks some, and leaves no file if it fails. | C2; datasets | Compare every exported position, time and value. |
| P95 | A large timeless dataset has six holders, and is as safe and as exact as any. Joins read it within a site. | architecture | Replace a mask under faults while jobs join it; then inflict a covered loss. |
| P96 | A node that stays down is made up for within its site, which restores its tiles' copies. It gets slots again when it returns. | C7; recovery | Lose a tile's six first holders, two of them long before the rest. |
| P97 | A backup is taken while work goes on, and its pieces are kept for 7 days. `recover --from` brings back all that it held. | C7; recovery | Back up under load, let all of it be replaced and expire, and erase every catalog. |
| P98 | `--save` is an ingest: atomic, made once, and as safe as any. The dataset reads as its job does at the snapshot in `made_by`. | C5; analyses | Save under faults while the input changes. |
| P99 | The audit has a change exactly if it took effect. | C7; users | Count the events of changes that were made, and refused, under faults. |
| P100 | A dropped dataset can be restored with its older versions, and is refused at the versions in between. | datasets | Drop it, replace every disk in turn, and restore it. |
| P101 | A cancelled job stays cancelled, and its work stops on every node. | C7; users | Cancel, lose its site, and ask for its result. |
| P102 | A tagged version is kept until its tag is removed, whatever the retention. | C7; users | Tag, replace, let the version expire, and read it. |
| P103 | `/readyz` is 503 until a node has caught up with a working catalog, and `status --check` exits 0 only if all is fully replicated. | C7; monitoring | Ask during faults. |

## Runs

The runs on release 0.4.0 are [apart](promise-check-of-0-4.md). Those on 0.2.0 have [a page of their own](promise-check-of-0-2.md), and [a second](promise-check-of-new-features.md). Counts are of faults inflicted, writes acknowledged, and answers compared bit for bit.

| commit | seed | scenarios | faults, writes, answers | verdict |
|---|---|---|---|---|
| 1cf62f64 | 4, 6 and others | The first 22, in parts | not kept | `replaced-batch` broke P4 (B42). `rolled-back-majority` and `crash-and-roll-back` lost acknowledged ingests and forked the catalog (B1). |
| 1cf62f64 | 77 | The first 22 | 94, not kept, 2,885 | The same, and P44 in `link-bytes`: 0.7 MB crossed that no job counted. |
| be5a8225 | 903 | `lost-voter-then-site`, `recover-from-one-survivor`, `recover-then-old-seats`; a trial with two clients, stopped before its audit | 9, 122, 168 | **P62, a new bug**: after `recover --lost`, one returning voter stopped at every start, saying that it had entries that were not kept. It had none, and nothing was lost. See below. |
| 803da952 | 1101 | `rolled-back-majority`, `crash-and-roll-back`, `restored-in-place`, `restored-without-witnesses`, `swapped-disks`, `lost-voter-then-site`, `recover-from-one-survivor` | 26, 102, 196 | None broken. |
| 803da952 | 1102 | `rolled-back-majority`, `crash-and-roll-back`, `calm`, `covered-loss`, the five `during-` ones, `drain-wiped-voter`, `tangle`, `havoc` | 62, 444, 820 | None broken. |
| 803da952 | 1201 | `job-texts`, `ordinary-token`, `results-onto-a-full-disk`, `crash-while-seating`, `drains-with-a-spare-down`, `seats-change-unseen`, `read-errors-on-last-copies`, `vanished-and-rotten-pieces`, `strike-when-whole`, `new-voter-crashes`, `restored-first-node`, `join-during-drain` | 20, 320, 613 | None broken. |
| 803da952 | 1202 | `rolled-back-majority`, `crash-and-roll-back`, `restored-volumes`, `rolled-back-voters`, `rolling-restart`, `frozen-leader`, `flapping`, `stutter`, `quantile-at-wiped-site` | 43, 250, 449 | None broken. |
| 803da952 | 1203 | `submitted-job-fails-over` | 1, 8, 11 | **P75 and P36** (B38): 200 MB crossed under a limit of 5, and the result was then refused. |
| d266d746 | 1301 | `recover-then-old-seats`, `lost-voter-then-site`, `lost-voter-then-restored`, `blackout`, `restored-machines`, `recover-from-one-survivor`, `rolled-back-majority`, `crash-and-roll-back` | 27, 143, 254 | None broken. |
| d266d746 | 1302 | `recover-then-old-seats`, `swapped-disks`, `covered-loss`, `tangle`, `during-drain`, `during-compaction`, `restored-without-witnesses` | 38, 208, 375 | None broken. |
| d266d746 | 1401 | The first nine of seed 1201, and `link-bytes` | 17, 244, 401 | **P44** (S11): 1.05 MB crossed that no job counted, about 30 s after seven wiped nodes had started. No log says why. |
| d266d746 | 1402 | `replaced-batch`, `timeouts`, `dead-disk`, `repair-frozen-sources`, `hung-disk`, `hung-leader-disk` | 17, 142, 209 | **P4** (B42). **P72** (B13, B14): ingests, and with the leader's disk jobs too, waited until the disk was released. |
| d266d746 | 1403 | `restored-in-place`, `during-repair`, `during-split`, `during-widening`, `new-voter-crashes` | 13, 102, 200 | None broken. |
| 59cb0ffc | 1501 | `rolled-back-majority`, `crash-and-roll-back`, `lost-voter-then-restored`, with two clients | 12, 40, 73 | None broken. |
| 59cb0ffc | 1601 | `covered-loss`, `during-drain`, `tangle`, `restored-in-place`, `restored-without-witnesses`, `restored-machines`, `blackout`, `rolled-back-majority`, `crash-and-roll-back` | 43, 311, 512 | None broken. |
| 59cb0ffc | 1602 | `crash-while-seating`, `seats-change-unseen`, `lost-voter-then-site`, `recover-from-one-survivor`, `recover-then-old-seats`, `rolled-back-majority`, `crash-and-roll-back` | 22, 147, 312 | None broken. |
| f1cad19a | 2101 | `rolled-back-majority`, `crash-and-roll-back`, `covered-loss`, `during-compaction`, `replaced-batch`, `tangle` | 35, 139, 254 | **P4** (B42). **P38**, once: a quantile with `halo: exchange` over a lost tile showed 3% from 17 s on, and ended after 46 s, with a timeout of 15. |
| f1cad19a | 2102 | `rolled-back-majority`, `crash-and-roll-back`, `wiped-founders`, `timeouts`, `dead-disk` | 24, 197, 391 | **P38** (B37): `result` took 17 s, with a timeout of 5. |
| f1cad19a | 2103 | `recover-then-loss` | 6, 6, 7 | **P5, a new bug**, reported as P14, P47 and P74: an acknowledged ingest was lost. See below. |
| f1cad19a | 2103 | `expiry` | 4, 61, 127 | None broken. The judge first failed on a label that the scenario misused, which ended this run; the history was judged with that label put right. |
| f1cad19a | 2104 | `rolled-back-majority`, `crash-and-roll-back`, `dead-disk`, `spare-takes-the-seat`, `full-disks` | 22, 421, 788 | **P72** (B11). **P36**, once: `status` exited with 1 (`INTERNAL`) at a node with a dead disk, though it knew 14 others. |
| 58f5207f | 2200 | `hung-disk`, `dead-disk`, `repair-frozen-sources`, `hung-leader-disk`, with four clients, at loads of 90 to 120 | 17, 237, 378 | None broken. No watchdog took a sound disk for failed. |
| 8d26424f | 2301 | `covered-loss`, `replaced-batch`, `timeouts`, `full-disks`, `frozen-leader`, `during-split`, `tangle`, `link-bytes`, `stutter`, `during-repair`, `flapping`, `havoc`, `during-widening` | 70, 335, 618 | None broken. |
| 8d26424f | 2302 | `recover-then-loss`, `submitted-job-fails-over`, `expiry`, `recover-from-one-survivor`, `recover-then-old-seats`, `lost-voter-then-site`, `rolled-back-majority`, `crash-and-roll-back` | 27, 148, 313 | **P52** in `expiry`: 7.57 MB stayed, with a limit of 7.18. The limit was at fault; see below. |
| 687e9a68 | 2302 | `expiry`, with its old measure and its new one | 4, 61, 119 | None broken. |
| 687e9a68 | 2303 | `during-drain`, `during-compaction`, `repair-frozen-sources`, `rolled-back-voters`, `quantile-at-wiped-site`, `drain-wiped-voter`, `blackout`, `lost-voter-then-restored`, `rolling-restart` | 34, 289, 498 | None broken. |
| 687e9a68 | 2304 | `expiry`, `recover-then-loss`, `restored-machines`, `strike-when-whole`, `crash-while-seating`, `seats-change-unseen` | 23, 152, 239 | None broken. |
| ae0f85fb | 2305 | `covered-loss`, `spare-takes-the-seat`, `wiped-founders` | 5, 191, 389 | None broken. |
| ae0f85fb | 2306 | `replaced-batch`, `timeouts` | 8, 10, 23 | None broken. |
| 30b9ef5a | 3101 | `calm`, `ordinary-token`, `job-texts`, `results-onto-a-full-disk`, `during-compaction`, `restored-in-place`, `restored-volumes`, `restored-without-witnesses`, `swapped-disks`, `read-errors-on-last-copies`, `vanished-and-rotten-pieces`, `drains-with-a-spare-down`, `new-voter-crashes`, `restored-first-node`, `join-during-drain` | 32, 309, 596 | None broken. |
| 30b9ef5a | 3102 | `long-ingest-loses-holders` | 3, 113, 195 | None broken. |
| f1cad19a | 3102 | The same, on the code before B43's fix | 3, 206, 365 | **P5** and **P8** (B43), as it should be. |
| 30b9ef5a | 3103 | `stutter`, `full-disks`, `covered-loss`, `hung-disk`, `dead-disk`, `tangle`, `during-drain`, `havoc`, `frozen-leader` | 54, 321, 611 | None broken. There was no time left for `hung-leader-disk`. |
| 30b9ef5a | 3104 | `long-ingest-outlives-map` | 2, 149, 252 | None broken. |
| 30b9ef5a | 3105 | `result-at-lost-site`, `long-ingest-cut-off` with its cut after 70 s | 3, 143, 268 | **P23, a new bug** (B84). The cut came too early to show B83. |
| 30b9ef5a | 3106 | `long-ingest-cut-off` with its cut after 85 s | 1, 15, 19 | **P7, a new bug** (B83). |
| e230f6c9 | 3201 | `covered-loss`, stopped before its audit to put the scenarios in another order | 1, 19, 21 | None broken. |
| e230f6c9 | 3202 | None; stopped while its federation started, for lack of room | 0, 0, 0 | Void. |
| e230f6c9 | 3203 | `covered-loss`, `rolled-back-majority`, `crash-and-roll-back`, `recover-then-loss`, `recover-from-one-survivor`, `restored-machines`, `during-drain`, `during-compaction`, `result-at-lost-site`, `frozen-leader`, `link-bytes` | 35, 244, 449 | None broken. |
| e230f6c9 | 3203 | `long-ingest-cut-off`, stopped before its audit for lack of time | 1, 16, 13 | None broken. The ingest was acknowledged 169 s after the cut, and every day's sum was right. |
| e230f6c9 | 3204 | `hung-leader-disk`, `new-voter-crashes`, `restored-first-node`, `join-during-drain`, `submitted-job-fails-over` | 10, 159, 341 | None broken. |
| 4002d61e | 3301 | `restored-first-node`, `covered-loss`, `recover-then-old-seats`, `during-drain`, `wiped-founders`, `join-during-drain` | 12, 323, 578 | None broken. |
| 4002d61e | 3302 | `tangle`, `timeouts` | 32, 65, 105 | None broken. |
| 4002d61e | 3303 | `hung-leader-disk` | 4, 44, 84 | None broken. |
| 23505142 | 4101 | `link-bytes`, `during-split`, `during-repair`, `flapping`, `during-widening`, `rolled-back-voters`, `quantile-at-wiped-site`, `drain-wiped-voter`, `rolling-restart`, `repair-frozen-sources`, `replaced-batch`, `covered-loss` | 42, 289, 507 | **P56, a new bug** (B123), in `drain-wiped-voter`. |
| 23505142 | 4102 | `long-ingest-cut-off`, `blackout`, `lost-voter-then-site`, `lost-voter-then-restored`, `strike-when-whole`, `crash-while-seating`, `seats-change-unseen`, `spare-takes-the-seat`, `expiry` | 23, 253, 439 | None broken. |
| 23505142 | 4103 | Two trials, described below: recoveries during upkeep, and losses while slots move away and back | 45, 127, 237 | None broken. |
| 23505142 | 4104 | A trial in which sites are drained during losses; `rolled-back-majority`, `crash-and-roll-back`, `swapped-disks` | 42, 143, 267 | None broken. |
| 23505142 | 4105 | `restored-in-place`, `restored-without-witnesses`, `vanished-and-rotten-pieces`, `read-errors-on-last-copies`, `drains-with-a-spare-down`, `recover-from-one-survivor` | 19, 106, 193 | None broken. |
| f4fb7eb5 | 4101 | `drain-wiped-voter` alone, with B123's fix | 1, 35, 65 | None broken. |
| 6af923d2 | 138 | `recover-then-old-seats` | not kept | None broken, as the independent tester who ran it reported. |
| 8102b08e | 4201 | `spare-takes-the-seat`, `drain-wiped-voter`, `stutter`, `during-drain`, `drains-with-a-spare-down`, `frozen-leader`, `flapping` | 20, 238, 455 | None broken. |
| 8102b08e | 4202 | `timeouts`, `during-split`, `during-widening`, `result-at-lost-site`, `long-ingest-cut-off` | 14, 149, 307 | None broken. |
| 8102b08e | 4203 | Two trials, described below: elections with spares, and drains of a lagging voter; `tangle` | 27, 423, 533 | None broken. |
| 8102b08e | 4204 | With a spare at each site: `covered-loss`, `rolled-back-voters`, `flapping`, `stutter` | 14, 112, 212 | None broken. |
| 8102b08e | 4205 | `seats-change-unseen`, `crash-while-seating`, `strike-when-whole`, `wiped-founders`, `quantile-at-wiped-site`, `during-repair`, `swapped-disks` | 19, 135, 226 | None broken. |
| 8102b08e | 4206 | `join-during-drain`, `new-voter-crashes`, `restored-first-node`, `submitted-job-fails-over` | 6, 144, 246 | None broken. |
| 5caa80de | 4301 | `covered-loss`, `rolled-back-majority`, `crash-and-roll-back`, `tangle`, `havoc`, `during-widening`, `during-compaction`, `wiped-founders`, `replaced-batch`, `link-bytes`, `calm`, `ordinary-token`, `job-texts`, `results-onto-a-full-disk`, `timeouts`, `during-split`, `spare-takes-the-seat` | 68, 309, 649 | **P38**, once, in `replaced-batch`, as in seed 2101. See below. |
| 5caa80de | 4302 | `recover-then-loss`, `hung-leader-disk`, `long-ingest-loses-holders`, `long-ingest-outlives-map`, `expiry`, `submitted-job-fails-over` | 20, 297, 570 | None broken. |
| 5caa80de | 4303 | `hung-disk`, `dead-disk`, `full-disks`, `restored-volumes`, `restored-machines`, `recover-then-old-seats`, `blackout`, `lost-voter-then-site`, `lost-voter-then-restored`, `recover-from-one-survivor`, `restored-in-place` | 42, 394, 682 | None broken. |

Seeds 1101 to 1403 had four clients, and ran two at a time on 32 shared cores, at loads of up to 173. With seed 1501 they cover all 48 scenarios, with 276 faults, 2,003 acknowledged writes and
3,601 answers. No answer was wrong, and no acknowledged write was lost. All 23 planted lies were caught in the history of seed 1301.
The promises that were not reached are [those that the check names](../../testing/promises/README.md#how-it-judges).

- **The bug of seed 903.** By reading, a node answered a long poll from the old catalog with the first entry of the recovered one. That was fixed in e6e9aa57, with a test in `RecoveryTest`.
  It is a race, so its absence in seeds 1301 and 1302 proves little.
- **The judge missed the hung disks at first**, since the commands that waited for them succeeded in the end. It now counts that as P72, and the histories above were judged again.
- **Passing is not always proof.** `dead-disk` passed though B11 is open, since that shows only while nothing is written. `timeouts` passed though B37 is open, since it allows 10 s.
- **The new scenarios can fail.** Trials before those fixes (seeds 900 to 902, with shortened waits in the last two) showed B1 in `restored-volumes`, B3, B4, B7, B24, B25 and B28.
  Seed 901 was void, since the code was rebuilt under it. `read-errors-on-last-copies` did not show B10 there, for a reason that is not known, and the other new scenarios were not run to their ends on the old code.

### Seeds 2101 to 2104

They had four clients. No answer was wrong at its snapshot, and all 23 planted lies were caught in the history of seed 2101. The hung disks, `link-bytes` and `submitted-job-fails-over` were not run.

- **A recovered catalog can have a quorum of a site and two nodes.** Seven survivors get 13 seats, which stay 13 until all eight lost machines are replaced. One covered loss then took an acknowledged ingest,
  and `recover` exited with 0. A script showed the same; with all eight replaced, the ingest was not acknowledged. The scenario's `delete`, which needs no timing, was added after this run.
- **An ingest counts the receipts of nodes that died long before its commit** (P5). Two holders were lost a third of the way into an ingest of 65 s. It was acknowledged 44 s later, and one covered loss then
  destroyed its first days, in two runs of two. With the same two lost before the ingest, every cell survived. A script showed this; no scenario has an ingest that is long enough.
- **`timeouts` now sees B37, and `dead-disk` B11.** In seed 2102 the scrub found the dead disk first, so the scenario now waits until the scrub rests.
- **A node that is restarted on a wholly full disk waits for room, and `start-node` with it**, for over five minutes in seed 2104, until room was made by hand. `full-disks` has since been changed to make the room itself.

### Seeds 2301 to 2306

They had four clients, and ran two at a time, at loads of up to 213. They cover 36 scenarios, with 171 faults, 1,186 acknowledged writes and 2,199 answers.
No answer was wrong, and no acknowledged write was lost. All 23 planted lies were caught in the history of seed 2301.

- **`expiry` counted live cells as space that had not returned.** It deleted two grids, and wanted a quarter of the earlier bytes. But the swath stayed, in as many batches as the timing left:
  by the histories, five in the run that failed, and four in the next, which kept 6.8 MB. Deleting the swath and the scenarios' grid took that down to 0.35 MB.
  The scenario now deletes those too, and wants a fiftieth, in the same time. The disks of the run that failed were not kept, so its cause is inferred.
  Eight of its nodes also had 23 kB more than their peers, the size of the timeless grid. That fits an interrupted ingest, whose lease outlasts the scenario.
- **A leader's log appenders ended in `stutter`** (seed 2301), as its term passed, with an `IllegalStateException` as in S7. No client noticed.
- **`start-node` took 117 s in `wiped-founders`,** at a wiped site that was cut off and had a spare (seed 2305). It then succeeded.

### Seeds 3101 to 3106

They had four clients, at loads of up to 404. On 30b9ef5a they cover 28 scenarios, four of them new, with 95 faults, 1,050 acknowledged writes and 1,941 answers.
No answer was wrong, and no acknowledged write was lost. All 23 planted lies were caught in the first history of seed 3101.

- **An ingest that was older than its timeout failed when its coordinator's site was cut off** ([B83](../bugs/b83-long-ingest-cut-off.md)), though its client knew ten well nodes.
  A script showed that in two runs of two; cut off after 15 s, the same ingest failed over. In seed 3105 it failed over too, probably since the parcels that waited had begun before the minute was over.
  So the scenario now cuts later.
- **`result` stayed at a cut-off site that lacked a tile** ([B84](../bugs/b84-result-at-a-cut-off-site.md)), and failed. A script showed that in two runs of two. With that site's nodes all dead, or all only cut off, it succeeded.
- **Both were found by reading the client's failover,** and their scenarios were written afterwards. None of these runs had their fixes. On 057f851d, which has them, each script passed once, the first with its cut after 80 s.

### The scripts of the first 42 bugs

All 52 cases were run again at `e230f6c9`, on real processes. None showed its bug, and none failed to set up.

### Seeds 3201 to 3204

They had four clients. The audited runs cover 16 scenarios, with 45 faults, 403 acknowledged writes and 790 answers. No answer was wrong, and no acknowledged write was lost.
All 23 planted lies were caught in the first history of seed 3203. There was no time for `tangle` and `timeouts`. These runs lack the fixes after e230f6c9, among them B96's.

### Seeds 3301 to 3303

They had four clients, and B96's fix. They cover 9 scenarios, with 48 faults, 432 acknowledged writes and 767 answers. No answer was wrong, and no acknowledged write was lost.
All 23 planted lies were caught in the first history of seed 3301. There was no time for `link-bytes` and `long-ingest-cut-off`.

- **`timeouts` passed narrowly.** Frozen nodes added 4.7 s to a timeout, of the 5 s that it allows.
- **`start-node` took 117 s in `wiped-founders` again,** as in seed 2305, and then succeeded. That was [B117](../bugs/b117-start-node-waited-in-vain.md).
- **Some of [B61](../bugs/b61-odd-calendars-and-positions.md) is left,** as `inspect` showed apart from these runs. Latitudes in `10^-2 degrees` are refused, but those in `0.01*degrees`, `degrees/100` or `10^(-2) degrees`
  are read as plain degrees. That misplaces cells whose raw latitudes are within 90. Beyond that, a grid is refused, and a swath's points are dropped and counted.

### Seeds 4101 to 4105

They had four clients, and ran two at a time. On 23505142 they cover 30 scenarios and three trials, with 171 faults, 918 acknowledged writes and 1,643 answers.
No answer was wrong, and no acknowledged write was lost. All 23 planted lies were caught in the history of seed 4101. Those runs lack all later fixes.

- **`member drain` exited with 3 while the federation was whole** ([B123](../bugs/b123-drain-called-stuck.md)). The incoming voter had been wiped, and its new disk declined seats for a minute.
  A script showed that in two runs of two, once the drained node had few slots left. With that voter started 30 s later, the drain took 8 s. On f4fb7eb5, which has the fix, the script passed once, in 16 s.
- **The trials used the check's clients and judge, and are not among its scenarios.** For most of their time a command was allowed to fail, so they say little of P7.
  - Three times, one voter was lost and then a site and two more, while weights changed, tiles were split and batches compacted. `recover` followed, once after the survivors had lost power.
  - With two spares, a site and two nodes were wiped at random, while weights changed, and drains and widenings were begun and cancelled.
  - A fourth site joined 3 sites of 3. Two sites were drained in turn, while another and one node were wiped at random.

### Seeds 4201 to 4206

They had four clients, and ran three at a time, at loads of up to 92. They cover 26 scenarios and two trials, with 100 faults, 1,201 acknowledged writes and 1,979 answers.
No answer was wrong, and no acknowledged write was lost. All 23 planted lies were caught in the first history of seed 4202.

- **The trials aimed at the fixes of [B122](../bugs/b122-learner-lost-its-leader.md) and B130,** and are not among the check's scenarios. Each site had a spare, and further clients wrote through one spare each, with the default timeout.
  They were not run without those fixes, so they may not reach those bugs.
  - Two leaders were killed in turn, and one was frozen. Then the leader's site was cut off, and then a leader's site was slowed.
  - Twice, a voter was killed as its drain began, and came back behind. The leader was then killed, while a client wrote through that voter alone.
- **`timeouts` passed narrowly again.** Frozen nodes added 4.5 s, of the 5 s that it allows.

### Seeds 4301 to 4303

They had four clients, and ran three at a time, at loads of up to 259. They cover 34 of the 57 scenarios, with 130 faults, 1,000 acknowledged writes and 1,901 answers.
No answer was wrong, and no acknowledged write was lost. All 23 planted lies were caught in the history of seed 4301. These runs lack the changes after 5caa80de, among them B144's fix.

- **A quantile with `halo: exchange` over a lost tile overran its timeout of 15 s (P38). This is not fixed.** At a load of about 220 it showed 3% from 37 s on, and ended after 77 s, with exit 3 and the trixels named.
  That is 40 s after its last visible progress, where the judge allows 25. The cause was not found: the judge cannot see progress of less than 1%, so there may have been some. It was not run again.
- **18 scenarios ran on 8102b08e, but not on 5caa80de:** `drain-wiped-voter`, `stutter`, `during-drain`, `drains-with-a-spare-down`, `frozen-leader`, `flapping`, `result-at-lost-site`, `long-ingest-cut-off`, `rolled-back-voters`,
  `seats-change-unseen`, `crash-while-seating`, `strike-when-whole`, `quantile-at-wiped-site`, `during-repair`, `swapped-disks`, `join-during-drain`, `new-voter-crashes` and `restored-first-node`.
- **Five ran on neither,** and last on 23505142: `rolling-restart`, `repair-frozen-sources`, `restored-without-witnesses`, `vanished-and-rotten-pieces` and `read-errors-on-last-copies`.
- **`--doctor` can miss its lie for P13.** An independent tester saw that in a history where no acknowledged write held the version before the last; the judge reported P3 instead. It did not show in the two histories here.

### Seeds 9401 to 9404, and 70813

They ran on fd883587, three at a time, at loads of up to 400. No promise was broken. They lack the fixes from B800 on.

- `long-ingest-cut-off` ran on seeds 70813, 9401 and 9402, and `revocations` on 9401.
- Seeds 9403 and 9404 had four clients, and cover the scenarios that `--help` lists from `covered-loss` to `dead-disk`. The other scenarios were not run.
- The whole sweep of `test_failed_calls.py` passed on the same commit.
