# Every earlier reproduction, run again

Independent checks have left 197 reproductions of lost writes, wrong answers, leaks and stalls, each on real processes. They are kept outside the repository.
They were run on `2dd909028`, five to nine at once, on 32 cores that other work kept at a load of 90 to 470. So they say nothing of later commits.

All 197 ran, and **none showed a loss, a wrong answer or a leak**. 189 passed as written, seven failed to set up, and one reported its stall.

| case | why it did not pass as written | run again |
|---|---|---|
| B223, B224, B228 | They upgrade `517434b7` node by node, and such a federation must now be stopped for it. | With all nodes upgraded at once and not finalized, all three pass. The mixed federation that they were about can no longer be made. |
| B264 | The save had committed before the cancel came. | It passes with ten times as many values to store. |
| B243 | Its 2 minutes were too few to move the clock on by a day. | It passes with a longer wait. The job expired 24 hours after its last fetch. |
| B388 | A small federation whose first host cannot be looked up now needs `trixel found`. | It passes with that step. |
| B395 | Its 17 nodes were not fully replicated within its 41 s of waiting. | It passes unchanged. |
| B378 | It reported its bug: an ingest on full disks, with a timeout of 60 s, ended after 102 s, where it allows 75. | It did so twice more, after 77 and 108 s. See below. |

**B378 did not pass, and the likely reason is the load.** The script counts from the command's start, and the promise from its last progress.
In the two later runs, the progress lines show the last new cells at 7 to 12 s and at 32 to 37 s. So they ended 65 to 70 s and 71 to 76 s after that, where a starved command may take 75. It has not been run on a quiet machine.

## Upgrades and the package

| promise | test, in `testing/e2e/upgrades` |
|---|---|
| Data of `a0abe263`, `7c17572e`, `517434b7` and `1cf62f64` opens with the same bits. | `test_earlier_releases.py` has a case for each, on folders and answers that those releases wrote. |
| `a0abe263` is upgraded node by node under load, and can go back. | `test_rolling_upgrade.py`. It is skipped in a checkout whose history lacks that commit. |
| The archive runs the main job outside a checkout. | `test_release_archive.py`, on one node. |

The archive was also tried by hand, with an empty environment and home. The README's commands loaded 12.4 million cells of rain into 3 sites of 5 nodes, and ran its job.
Its Python example ran too, on a client that pip had installed from the archive into a new environment. All 129,600 means and counts of both equalled NumPy's, on values whose sums are exact.

The remedies for [B670](../bugs/b670-backup-blocked-a-drain.md), [B711](../bugs/b711-token-to-a-removed-node.md) and [B874](../bugs/b874-refresh-by-own-job.md) were tried. The first could not be followed, and was replaced.
