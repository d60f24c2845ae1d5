# Are the tests that changed since a0abe263 as strict as before?

An independent check read the changes to existing tests up to bd213f34. It collected the suite (2,248 tests) and ran none.
`BootstrapTest` and `test_roads_agree.py` were judged apart. The reference's new rules were read only in part, and not checked against the issues.

## Weaker

| Change | What is lost | Smallest change that restores it |
|---|---|---|
| Real files come from `TRIXEL_REAL_FILES` | `.ci/run` does not set it, so every test of real files is skipped there, in Python and Java, and so are the HTM vectors. That hides the changed digest in `expected-real.json` too. | Export it in `.ci/run`, as the absolute path of the folder that these tests read before. |
| `test_unfinished_upgrade.py` runs on format 8 alone | Folders of formats 6 and 7 still open, but the table no longer runs on them. No row is above 8, so no row meets "refused until `upgrade finalize`, and changes nothing". `test_earlier_releases.py` keeps 3 of the 15 refusals, without the check of the state. The row of totals moved from 7 to 6, untested. | Add the cases (517434b7, 6) and (7c17572e, 7), with an upgraded first node. |
| `least(lon, 180)` in random jobs | Slight. The values and draws are the same, but a bare `lon` is no longer a leaf of random expressions. Fixed forms still use it. | Keep the bare `lon`, and wrap it only where it is compared with a number. |
| `test_labels.py`, `test_picked_stamp.py` | Slight. They accept a scalar time and an axis of one step alike. | Assert the shape. |

## As strict

| Change | Verdict |
|---|---|
| Three parts (`parts.py`) | `part_of` gives each test one part. `.ci/run` runs all three, and fails if any does. The part `timed` has a quieter machine than before; its limits, seeds and workloads are unchanged. |
| Java tests dealt by class | The slices partition the same list of classes, and each must run a test. No test is in a file of another name. All 17 scenarios are collected, with their seeds. |
| Polling through a lasting JVM | The same command, deadline and pace. An error still fails the test. |
| The chaos checker in several processes | Each command is judged once, and judging changes no timeline. A worker's error is raised. A new test compares the violations of one and three processes. |
| Shared nodes (`warm.py`) | Only files of `answers/`, no fault test. Each has a fresh reference, and the datasets before it are dropped. |
| `test_old_folders.py` | Stricter: two expected failures must now pass. |
| `test_restored_disks.py` | The same fault and assertions. The node is started by hand so that it still leads alone, and the message must be in its own log. |
| `test_earlier_node_leaves.py`, `DatasetClientTest`, cases of `RelayTest`, `StreamedIngestTest`, `FailoverNodesTest` and the rolling upgrade | They tested code for nodes before 0.3.0, which is gone. New tests show that a client refuses such a node, and that a node stops beside one. A drain beside a backup keeps its test. |
| `CongestionTest` | It was a direct, late call to a far node, since its network had no format and did not forward. It is that still, now to a gateway. A late forwarded call is untested here, as before. |
| Four earlier sites | A stored folder of the same release and shape. It can no longer be skipped. |
| Pieces of format 3 | `Format3Writer` makes them, and must give the stored samples' bytes. Derived pieces are compared by their cells, since they are now of format 4. |
| `JobGateTest`, `LogFilesTest`, `WitnessesTest`, `Samples`, `FakeLeader` | They follow new signatures and rules, with the same assertions and more cases. |
| Corrected answers | The two projections that were refused are compared with pyproj in `test_map_edges.py`. Random chains compare with xarray's default sum. Julian epochs, marks and repeated cells have new cases, and the comparison's tolerances are unchanged. |

## From bec10f42 to 32035fc1

An independent check read these changes, and ran nothing. No file of `known/` changed, and no assertion of `answers/`. The simulation's changes and the reference's were not judged.

### Weaker

| Change | What is lost | Smallest change that restores it |
|---|---|---|
| Wide sums in `test_job_memory.py` | The assertion is the same, but **its steps lie in one bucket, and not in two as it says.** Hours 12 to 35 of 2016 are all before the edge at hour 72. So holders can still finish its groups, and it probably fails. The old job, which now fits, is checked only in a small box. | Use hours 60 to 83, and the time from 3 to 5 January. Check the old job on the whole globe. |
| The fixture `tile_size`, in `answers/` and `python/` | Unless a module pins `base`, its grids with steps 3 hours or more apart now get long tiles. The same jobs cross fewer edges, and no longer run on the base tiles that older datasets keep. | Let the seed choose between `base` and the node's choice, or run both. |
| `test_analyses.py` | `dims` are compared as sets, and `coords` after sorting and removing repeats, so a wrong order passes. The HTML check passes on the word "stage". The values' check is stricter: longitudes are no longer relabelled. | Compare `dims` and `coords` in order, but for `lat`. |
| `test_chains.py` | Slight. Both sides are sorted by latitude, so a result's order there is unchecked. An empty selection must now be empty, but its sizes are not compared. Longitudes are stricter. | Compare the sizes with xarray's. |
| Refusals that were dropped and not replaced | No named case shows what these give now: `x.lon > 190` and `x.lon.isin([350])` on a grid; `sel(month=slice(12, 2))`; `sel(plev=slice(200, 700))`; a backward slice of time; `resample(time="W")`; a difference of selections with other times; `groupby` minus the means of another grid; `days` minus `hours` without a selection; `sel(k=np.timedelta64(1, "ns"))` on bare numbers. The first two guarded against a wrong answer. | Move each to the list of formulas that must agree with xarray, or raise as it does. |

### As strict

| Change | Verdict |
|---|---|
| `ready_to_run` in `test_lost_nodes.py` | The same faults and assertions, on the job that meets each fault. Its answer must equal the one before the fault, and the command's is checked against the reference before and after. The new wait for a suspect restores the state that the slower job used to leave. |
| `LocalPiecesTest` | The same assertions, with format 127 for the next one. Both are unknown. |
| Five timed tests at once, for four | Stricter, since each has less of the machine. The new `sync` removes only the builds' writes, which were no part of any workload. [The fault that slow syncs showed](../bugs/slow-votes.md) was fixed, and has a test. |
| `tile_size` elsewhere, and five modules that pin `base` | They run on the tiles that they had. So no fault test runs on long tiles: only the simulation does, and chaos if asked. |
| The other refusals dropped from `test_arrays.py` | Unreduced values, `x - x.mean()`, slices with a step and `tanh` now work, and are compared with xarray. Grids that share no label, and two snapshots, are still refused. |
| `stored_bytes` and `file_bytes` match anything | They are new, and `test_tile_sizes.py` checks them for a file. All earlier fields must still be equal. |
| A dropped dataset's handle in `test_labels.py` | It is refused at `compute`, and no longer tested at `coords`. Either of two messages names the cause. |
| `test_blocks.py`, `test_gallery.py`, `noleap` in `test_as_in_xarray.py` | Stricter: a further packing, and labels that must be xarray's own. |

### Changed after that check

- The wide sums now use hours 60 to 83, as it advised, and are refused. The old job is still compared with the reference only in a small box.
- `test_the_byte_counters_agree_with_the_links` has 16 steps for 14, and the same bounds. Tighter packing had brought its result to 48.6 MB, under the 49.8 that it needs for heartbeats to stay within 5%.
- `test_zarr_over_http.py` pins base tiles, which it had before. With long tiles its values were right, but one day's map took four chunks for one, since the chunks of a long bucket are cut in space.

A second independent check found the first two as strict as before. Nobody else has judged the third.

### The Python tests, restored

- `test_analyses.py` compares `dims` and `coords` in order again, but for `lat`. `test_chains.py` compares the sizes of empty selections, and sorts only the expected latitudes.
- `test_labels.py` and `test_picked_stamp.py` assert the shape of a picked time.
- Each refusal that was dropped has a case in `test_as_in_xarray.py` or `test_members_and_leads.py`. Two of them failed, and the client was mended: a duration as a label of bare numbers, and groups less the means of another grid.
- In `test_cells_as_rows.py`, a curvilinear grid's `cumsum` is refused at `compute()`, with the same message, since it is lazy now. Nobody else has judged these.

## For hedges and verdicts

Any scan of a small job may now be hedged, and a healthy node on a crowded machine may be found slow. These tests assumed otherwise. The first three were found by reading, and have not been seen to fail.

| Test | What could fail by chance | Change |
|---|---|---|
| `test_reads.py` | Both holders read a tile, which doubles `bytes_read`. | The three bounds are the same, at a site whose other holder is dead. A site with both has a new check, of under twice the bound. |
| `test_warm_up.py`, last job | A hedge takes the colder node's tiles, so no partial comes from it. | The first job must get one, as at first, and the two restarted nodes hedge no scan (`trixel.noHedgedScans`). For a while any one of eight jobs would do, which passed a node that was asked only now and then. Allowing a retry in place of the partial would pass one that refused to scan. |
| `ready_to_run` in `test_lost_nodes.py`, and `test_a_node_reads_a_mask_only_once` | The node to be frozen is already spared, so nothing is retried. Or a spared node reads the mask only in the second job. | They first wait until no node is spared. No assertion changed. |
| `ForwardingTest.pingsGoRound…` | Three pongs were missing, once, under a heavy load. Probably each head was late by its handshakes, until one JVM had 70 at once. It was not reproduced. | The second head connects first. The assertions are the same, and a round in which the first was not reached is repeated. |

Coverage that the earlier checks missed is back:

- `test_grids.py`, `test_histories.py`, `test_running.py` and `test_placement.py` pin base tiles again. The other random jobs keep the node's choice, and `test_tile_sizes.py` mixes all three sizes.
- `faults/test_long_tiles.py` joins two sizes through a missed write, a wipe and the loss of most of a site. `OneSitePolicyTest` covers a long driver with a base partner.

**To look for more,** make `StragglerDetector.isInTail` and `OutstandingRequests.mayHedge` return true in a scratch build, or have `OwnFitness` find one node slow, and run the tests that count something.
After the fixes, 58 cases passed once each with every hedge fired and half the nodes' scans 300 ms late. For 25 of them, verdicts also came and went every 3 s.
No node was found slow by itself in any other run, under a load of 15 to 90 on 32 cores. `hostile/`, the tests of disks and routes, and the part `timed` were not tried.

## A lease that ran out

`test_only_whole_parts_with_distinct_steps_commit_and_any_node_can_finish` failed once while the host took a third of the machine's time. Its federation sweeps after 8 s, and its bare client renewed nothing during two commands and a failover.
The nodes rightly aborted the ingest. It now keeps one lane open meanwhile, which renews the lease. Its assertions and settings are the same, and an independent reading found it as strict. With a pause of 20 s put in, the old test fails and the new one passes.
