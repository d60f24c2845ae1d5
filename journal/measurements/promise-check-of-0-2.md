# The check of the promises for release 0.2.0

Since 517434b7 the merger, the client's failover and timeouts, the byte counters and restores were rewritten. Stages, full names, stripes and a Python client were added.
So [the independent check](../../testing/promises/README.md) was run again, with [nine more promises](promise-checks.md#promises-that-the-list-lacks), P79 to P87.
Its clients now also run two jobs with a stage, repeat earlier jobs by full name, and ask for false names. Six scenarios are new.

## Runs

Each had four clients. Two or three ran at once on ten shared cores, at loads of 50 to 115. Counts are of faults, acknowledged writes, and answers compared bit for bit, without the large ones.
No answer was wrong, and no acknowledged write was lost.

| commit | seed | scenarios | faults, writes, answers | verdict |
|---|---|---|---|---|
| 8deec58b | 5101 | `covered-loss`, `replaced-batch`, `too-few-holders`, `timeouts`, `result-at-lost-site`, `cold-backup` | 17, 43, 81 | **P38**, once. |
| 8deec58b | 5102 | `large-stages`, `large-result` | 10, 99, 214 | None broken. Five of eight faults came before the job's end. |
| 8deec58b | 5103 | `too-few-holders`, `lazy-result`, `tangle` | 19, 85, 170 | None broken. |
| 8deec58b | 5104 | `long-ingest-too-few-holders` | 2, 7, 17 | None broken. |
| ad3232f5 | 5201 | `large-result` | 6, 52, 116 | None broken, but no stripe worked. |
| ad3232f5 | 5202 | `covered-loss`, `replaced-batch`, `link-bytes` | 4, 21, 76 | None broken. |
| ad3232f5 | 5203 | `large-result` | 6, 57, 112 | The scenario failed: it watched for the wrong file, so every fault came too late. |
| ad3232f5 | 5204 | `large-result`, with stripes | 6, 59, 103 | None broken. The cut came too late to matter. |

Three runs began on c669e6ba, and had no audit when this was written. In `timeouts` (seed 5301) the late `result` took 15.2 s, and the slowest ingest 20.5 s, with a timeout of 10.
In `large-result` (5303) a striped result whose site was cut off was exact. `large-stages` (5302) was stopped before its first fault, to make room for that.

## What was found

- **`result` took 25.7 s with a timeout of 10 (P38).** Its client listed ten frozen nodes first, and the node that it found then waited a whole timeout more. c669e6ba counts the search against the timeout.
- **On a local cluster with emulated links, every stripe fails.** Each undisturbed run had 4 retries. Stripes name `SITE.localhost`, which only the nodes' hosts files resolved. With such a file for the client, there were none.
  It costs time only. The check now gives its Java client that file.
- **A wrong guess: that an ingest would wait out its timeout at a node that reaches the catalog but too few holders.** It went on through the leader in all four tries: after 6 to 11 s if small, and 55 s after the fault if a third
  of 124 MB had been stored. A client that knew only the first site failed, as it must. A long ingest was tried with killed holders, but not with frozen or full ones.
- **`--doctor` missed three of its 26 lies.** Two changed the new bounds variables, which the judge does not compare, and one gave a version that no other write had. With the lies put right, all 26 were caught in the history of seed 5101.

## What was not covered

- Any change after c669e6ba, among them cancelling jobs, and stripes in Python.
- `resume`, pieces without a catalog, upgrades, signed removals and namesakes (P83 to P87). The tests have those, but this check does not.
- Sharing a job among idle sites, which takes billions of cells, and large results as CSV.
- The other 51 scenarios, among them all with bad disks, drains, expiry, or voters that are rolled back.

## Repeated at `72513359`

After the last changes to the nodes, `large-result`, `covered-loss`, `lazy-result`, `timeouts` and `cold-backup` ran again, with seeds 5401 to 5403. They had 26 faults and
271 compared answers, and no promise was broken.
