# The journal

The journal is history. Its pages keep the class names and paths of their time, so read the older ones with
[the table of old and new names](decisions/renames.md). [The manual](../docs/README.md) says how things are now.

This index is generated from the pages' titles by `python3 scripts/journal_index.py`.

## Decisions

The problem and how we knew of it, each option with its numbers, the choice, and our wrong guesses.

- [Enough sites stay whole as others join](decisions/a-whole-site.md)
- [Admission control, and limits on connections](decisions/admission-control.md)
- [Amplification: small requests that stored data makes large](decisions/amplification.md)
- [What the main job spends around its loops](decisions/around-the-loops.md)
- [Who reads an array in memory](decisions/arrays-in-memory.md)
- [Backups of the catalog, and undoing a drop](decisions/backups.md)
- [Cutting short periods into bands first](decisions/bands-first.md)
- [Maps of each cell, in bands of whole patches](decisions/bands-of-patches.md)
- [How bounds survive a trip through Python](decisions/bounds-through-python.md)
- [The catalog: Ratis for the order, a replica of our own for the state](decisions/catalog.md)
- [Cells on demand: holders pick, and the coordinator sends a dense slab](decisions/cells-on-demand.md)
- [Are the tests that changed since 2bea3ba5 as strict?](decisions/changed-tests-since-2bea3ba5.md)
- [Are the tests that changed since a0abe263 as strict as before?](decisions/changed-tests-since-a0abe263.md)
- [Are the tests that changed since ea11b948 as strict?](decisions/changed-tests-since-ea11b948.md)
- [Checking the promises under faults](decisions/chaos.md)
- [Cheaper calls and tiles, and early work that survives a commit](decisions/cheap-calls.md)
- [One mechanism for a client's failover](decisions/client-failover.md)
- [Collection, and dropping datasets](decisions/collection.md)
- [Combiners for a long job of one chunk](decisions/combiners.md)
- [Compaction](decisions/compaction.md)
- [Where copies go, and how many must exist before an acknowledgement](decisions/copy-rule.md)
- [Counting copies at the acknowledgement](decisions/counting-at-the-acknowledgement.md)
- [Cutting a piece down, and reading split tiles](decisions/cutting-down.md)
- [Memory accounting for pieces made from pieces](decisions/cutting-memory.md)
- [One rule for deleting pieces](decisions/deleting-pieces.md)
- [Scanning a dense field](decisions/dense-scan.md)
- [Differences for smooth fields](decisions/differences.md)
- [Direct reads, and what a tile and a call cost outside the scan](decisions/direct-reads.md)
- [Ratis never repairs a log](decisions/disk-errors.md)
- [The tests by which the readers find a doubt in a file](decisions/doubts-in-files.md)
- [Taking the client off a large job's critical path](decisions/drop-behind.md)
- [How values are encoded](decisions/encodings.md)
- [Means that are stamped at their end](decisions/end-stamps.md)
- [Bounding what one log entry costs](decisions/entry-limits.md)
- [Keeping 180 cores, their disks and one link busy](decisions/even-flow.md)
- [Sums that are the same in any order](decisions/exact-sums.md)
- [Why the executor is ours, and why it pulls](decisions/executor.md)
- [Exporting: nodes pass on stored blocks, and the client decodes them](decisions/export.md)
- [Failed reads over HTTP](decisions/failed-reads-over-http.md)
- [Every fast path of release 0.4.0, and its conditions](decisions/fast-paths.md)
- [A corrected reading does not join the former one](decisions/former-readings.md)
- [Empty disks that found again, and a node with nobody to ask](decisions/founding.md)
- [Gates for requests, and for earlier readers](decisions/gates-of-requests.md)
- [Six gateways at each other site](decisions/gateways.md)
- [From a scan's totals to a client's values](decisions/groups-and-packing.md)
- [Limits on halos, and cancelling a widening](decisions/halo-limits.md)
- [Stored halos against exchanged ones](decisions/halos.md)
- [Two checks of the simulation, made strict again](decisions/healing-and-census-checks.md)
- [Healing: making up for a node that stays down](decisions/healing.md)
- [Joins with a large mask, and splitting its tiles](decisions/heavy-partners.md)
- [Not waiting for the slowest of sixty machines](decisions/hedging-the-tail.md)
- [Hot tiles](decisions/hot-tiles.md)
- [An hour's ingest in the mix](decisions/hourly-ingests.md)
- [An HTTP port that costs nothing until it is used](decisions/http-port.md)
- [The inner rules and thresholds of release 0.4.0](decisions/inner-rules.md)
- [Words of the inner workings](decisions/inner-words.md)
- [Accounting for a job's memory](decisions/job-memory.md)
- [The job path track: where it stands, and what comes next](decisions/job-path-track.md)
- [Labels of levels, and a partner's own position](decisions/labels-of-levels.md)
- [Lanes: one ingest on many nodes, committed by reference](decisions/lanes.md)
- [The index and the scrub of a large disk](decisions/large-disks.md)
- [Founding a federation of 1,000 nodes](decisions/large-founding.md)
- [A write that was given up on overwrites nothing newer](decisions/late-writes.md)
- [The launcher: building on demand, and starting in a second](decisions/launcher.md)
- [The lazy array: a graph of numpy's steps under xarray's own classes](decisions/lazy-array.md)
- [A second opinion on a silent leader](decisions/leader-failover.md)
- [A lease on the right to restricted data](decisions/leases-on-rights.md)
- [Who gets a full link](decisions/link-priority.md)
- [Listing jobs without a write for each, and without asking every node](decisions/listing-jobs.md)
- [The thresholds by which a node shares its cores, memory and links](decisions/load-thresholds.md)
- [Loading an archive with one command](decisions/loading-archives.md)
- [A federation on one machine](decisions/local-cluster.md)
- [Steps with long bounds are kept once for each trixel](decisions/long-bounds.md)
- [Fewer calls, and a merger that does not drown itself](decisions/long-chunks.md)
- [Long tiles: where to start from](decisions/long-tiles-track.md)
- [Long tiles: three sizes, and joins between them](decisions/long-tiles.md)
- [A node that has lost a route](decisions/lost-routes.md)
- [The inner rules of moves, splits, compaction and collection](decisions/maintenance-rules.md)
- [Taking memory back from scans](decisions/memory-preemption.md)
- [One loop for the merger](decisions/merge-attempts.md)
- [Opening the folders of catalog formats 2 and 5](decisions/migrations.md)
- [A timeless dataset from many files](decisions/mosaics.md)
- [Granules that only share a name](decisions/namesake-granules.md)
- [Finding partners by distance](decisions/nearest.md)
- [One version in Python, and the newest](decisions/newest-version.md)
- [When a reader may drop something](decisions/no-drop-on-a-guess.md)
- [A timer for small jobs, and no tally on their path](decisions/no-tally-on-the-path.md)
- [Which old programs may run beside this release](decisions/old-programs.md)
- [One clock for means that are stamped at their end](decisions/one-clock.md)
- [One evaluator in Python](decisions/one-evaluator.md)
- [One verdict for each file of a load](decisions/one-verdict-for-each-file.md)
- [Refusing overload at the door](decisions/overload.md)
- [A parent budget for all memory pools](decisions/parent-budget.md)
- [Which reductions share a stage in Python](decisions/parts-of-a-python-stage.md)
- [Pieces by layer](decisions/pieces-by-layer.md)
- [Placing monthly and large timeless data](decisions/placed-timeless-tiles.md)
- [Stopping a poison job](decisions/poison-jobs.md)
- [The Python client](decisions/python-client.md)
- [Reading archives' formats with Python's libraries](decisions/python-readers.md)
- [Exact quantiles without moving values](decisions/quantiles.md)
- [A small job's snapshot by a quorum read](decisions/quorum-reads.md)
- [Racks](decisions/racks.md)
- [Ratis 3.3.1, and the folder of the log](decisions/ratis-3.3.1.md)
- [Ratis's log: a writer out of step](decisions/ratis-log.md)
- [Reading files](decisions/readers.md)
- [Rebalancing, and members in the catalog](decisions/rebalancing.md)
- [How answers are checked](decisions/reference.md)
- [A release archive with the checkout's own launcher](decisions/release-archive.md)
- [Reshaping the code, and the old names](decisions/renames.md)
- [Renewing a user, and transferring a dataset](decisions/renewing-users.md)
- [A unit is replaced only from a file that describes itself alike](decisions/replacing-by-description.md)
- [Changing the tile map under running jobs and ingests](decisions/reshaping.md)
- [Restarting every node at once](decisions/restarting-all.md)
- [Writing result files](decisions/result-files.md)
- [A large result, from many nodes and all sites](decisions/result-path.md)
- [An operator's word after a reboot, and no empty catalog over pieces](decisions/resume.md)
- [Reusing the work of earlier jobs](decisions/reuse.md)
- [Rims, strips and bytes: stencils again](decisions/rims-and-strips.md)
- [The row engine and piece format 5: where to start from](decisions/row-engine-track.md)
- [The row engine](decisions/row-engine.md)
- [One loop for a run of steps](decisions/run-loops.md)
- [Scanning a run of steps at a time](decisions/run-scan.md)
- [How a step remembers its forecast run](decisions/runs-in-descriptions.md)
- [Saving a result as a dataset](decisions/saved-results.md)
- [Making the grid scan faster](decisions/scan-speed.md)
- [Warming the scanners](decisions/scanner-warm-up.md)
- [Scanning a tile](decisions/scanning.md)
- [Scheduling](decisions/scheduling.md)
- [A scanner for groups with few values](decisions/series-scan.md)
- [Several disks a node](decisions/several-disks.md)
- [One log entry for all the jobs of a tick](decisions/shared-confirmations.md)
- [Keeping a regions file once](decisions/shared-regions.md)
- [Removals are signed by the authority](decisions/signed-removals.md)
- [Simulating the real code](decisions/simulation.md)
- [One table of health for each site](decisions/site-health.md)
- [Skew on 180 and 1,000 nodes](decisions/skew-at-scale.md)
- [What a cell costs between the file and its piece](decisions/slab-coding.md)
- [The slowest shapes, in the engine that we have](decisions/slowest-shapes.md)
- [Small jobs beside large ones, at ten years](decisions/small-jobs-at-ten-years.md)
- [The main job's scan, a third time](decisions/sparse-scan.md)
- [Stages and running values](decisions/stages.md)
- [A catalog whose voters are alive but starved](decisions/starved-catalog.md)
- [Stencils for joins between grids](decisions/stencils.md)
- [Real storage machines: where to start from](decisions/storage-track.md)
- [One stored reading for each dataset](decisions/stored-readings.md)
- [What stored data costs a node later](decisions/stored-state.md)
- [Who cuts an ingest: the client or a node](decisions/streaming-ingest.md)
- [Strips: piece format 5, and rows from frames](decisions/strips.md)
- [Jobs that would sum running totals](decisions/sums-of-running-totals.md)
- [Making swath jobs cheaper](decisions/swath-speed.md)
- [Removing pieces, and full disks](decisions/sweeping.md)
- [Sockets and Raft before scans](decisions/thread-priorities.md)
- [The size of a tile](decisions/tiles.md)
- [When a file's cells were observed](decisions/times-of-observation.md)
- [Counting a job's bytes once](decisions/traffic-ledger.md)
- [Transposing an ingest through a scratch file](decisions/transposing.md)
- [True labels in Python](decisions/true-labels.md)
- [What a node may believe of its disks](decisions/trusting-disks.md)
- [Users and rights live in the catalog, and the log checks every write](decisions/users-in-the-catalog.md)
- [Loading the Vector API](decisions/vector-module.md)
- [Verifying what a loader sends](decisions/verifying-loaders.md)
- [The version gate, and a history that covers effects](decisions/version-gate.md)
- [Loops, time fields and groups by value](decisions/visits.md)
- [Promises that had been weakened](decisions/weakened-promises.md)
- [The Python client and xarray: where to start from](decisions/xarray-track.md)
- [Results as Zarr, recut from the job's chunks](decisions/zarr-over-http.md)

## Measurements

Benchmarks and checks as they were run, with the failed ones.

- [A thousand machines](measurements/a-thousand-machines.md)
- [Against release 0.3.0, on one machine](measurements/against-0.3.0.md)
- [Whole analyses against xarray](measurements/analyses.md)
- [An audit of the shipped readings, and some leads on files](measurements/audit-of-shipped-readings.md)
- [The catalog at 3 million ingests](measurements/catalog-size.md)
- [An independent check of quorum reads, format 10 and long chunks](measurements/check-of-quorum-reads.md)
- [What the fixes of 0.4.0 cost](measurements/cost-of-0-4-fixes.md)
- [What the fixes of 0.3.0 cost](measurements/cost-of-fixes.md)
- [What the chaos test waits for on four cores](measurements/critical-path.md)
- [Performance up to `517434b7`: every series that the documents held](measurements/earlier-performance.md)
- [The new job path on 180 machines](measurements/faults-on-180.md)
- [The figures of release 0.3.0](measurements/figures-of-0.3.0.md)
- [The fourteen shapes of job, after their second round](measurements/fourteen-shapes.md)
- [The gallery, and the tutorial as a new user](measurements/gallery.md)
- [Why a node of a large site does half as much](measurements/half-as-much.md)
- [How fast a grid is ingested](measurements/ingest-speed.md)
- [A job's time outside the scan](measurements/job-path.md)
- [The release on 180 machines](measurements/last-run-on-180.md)
- [Long chunks and quorum reads on 180 machines](measurements/long-chunks-on-180.md)
- [Did the bounds on memory slow the mix?](measurements/mix-regression.md)
- [The mix and its tail](measurements/mix.md)
- [From a node's start until it is ready](measurements/node-start.md)
- [What a node spends on warming up](measurements/node-warm-up.md)
- [Following the operator's guide from the archive](measurements/operating-from-the-archive.md)
- [The peer to beat, at release 0.3.0 and now](measurements/peers-against-0.3.0.md)
- [Making the peers fast](measurements/peers.md)
- [The check of the promises for release 0.2.0](measurements/promise-check-of-0-2.md)
- [The check of the promises for release 0.4.0](measurements/promise-check-of-0-4.md)
- [The check of the promises, with the features of release 0.2.0](measurements/promise-check-of-new-features.md)
- [Checks of the promises](measurements/promise-checks.md)
- [What Trixel promises](measurements/promises.md)
- [The cost of the Python client](measurements/python-client.md)
- [Faults on real machines](measurements/real-machines.md)
- [What a refill costs](measurements/refill-cost.md)
- [Release 0.2.0 against `517434b7`](measurements/release-0-2-against-517434b7.md)
- [Every earlier reproduction, run again](measurements/reproductions-on-0-4.md)
- [What a short command costs](measurements/short-commands.md)
- [The test suite on four and eight cores](measurements/small-machines.md)
- [Fault tests that had been loosened: the verdicts](measurements/strict-fault-tests.md)
- [Are the changed fault tests as strict as they were?](measurements/strictness-of-fault-tests.md)
- [Scheduling the test suite](measurements/suite-time.md)
- [The small jobs' tail on 24 local nodes, with and without quorum reads](measurements/tail-on-24-nodes.md)
- [Ten years on 180 machines](measurements/ten-years-on-180.md)
- [The release against the last one and the baseline](measurements/three-commits.md)
- [The upgrade from 0.3.0 to 0.4.0, on real products](measurements/upgrade-to-0-4.md)
- [What waits on 180 machines](measurements/what-waits-on-180.md)
- [Where the main job's time goes on 180 machines](measurements/where-the-time-goes.md)

## Bugs

How each bug showed, what caused it, and how it was fixed.

- [B1: a restored disk voted, and an acknowledged ingest was lost](bugs/b01-restored-disk-votes.md)
- [B1: a frozen leader could count a forgotten acknowledgement](bugs/b01a-frozen-leader.md)
- [B2: a restored first node led a catalog of its own](bugs/b02-restored-first-node.md)
- [B3 and S4: one machine lost earlier, and the promised loss ended the catalog](bugs/b03-lost-majority.md)
- [A returning voter stopped for good after a recovery](bugs/b03a-long-poll-across-a-recovery.md)
- [B4. Two drains left one site with too many seats](bugs/b04-drain-piles-seats.md)
- [B5. A voter that had missed a change of seats refused the only candidate](bugs/b05-new-seat-cannot-be-elected.md)
- [B6. One crash of a new voter ended the catalog](bugs/b06-new-voter-crash.md)
- [B7: two nodes with each other's disks voided a seat](bugs/b07-swapped-disks.md)
- [B8. A join during a drain made the seat plan weaker](bugs/b08-join-during-drain.md)
- [B9. A busy leader that could send but not hear went on leading](bugs/b09-deaf-leader.md)
- [B10: a passing read error erased intact pieces](bugs/b10-read-errors-erased-pieces.md)
- [B1001: cells that were opened again were refused as an expired job](bugs/b1001-expired-export-id.md)
- [B102: positions in unknown units were taken for degrees north and east](bugs/b102-unknown-units-of-positions.md)
- [B1020: the manual's cold backup had no cells, and restoring it erased them](bugs/b1020-cold-backup-without-disks.md)
- [B1021: a cut-off node delivered nothing after one disk was away](bugs/b1021-lost-disk-stops-delivery.md)
- [B1022: a node with no working disk was ready, and full](bugs/b1022-node-without-disks-is-ready.md)
- [B1023: full disks for pieces refused stages](bugs/b1023-full-disks-refuse-stages.md)
- [B1024: a read-only disk was not read](bugs/b1024-read-only-disk.md)
- [B1025: the advice for another federation's pieces went round for ever](bugs/b1025-advice-for-foreign-pieces.md)
- [B103: HDF5 text of a named type was passed over](bugs/b103-text-of-named-types.md)
- [B104: more GRIB2 fields of one name replaced each other](bugs/b104-grib-namesakes.md)
- [B1040: End-stamped means met their neighbour's weight, mask or position](bugs/b1040-end-stamps-meet-neighbours.md)
- [B1041: Members named by text were mixed up](bugs/b1041-members-mixed-up.md)
- [B1042: `interp` ignored arithmetic on its targets](bugs/b1042-interp-targets.md)
- [B1043: a file or a save after an ingest was right at no version](bugs/b1043-file-of-no-version.md)
- [B1044: arithmetic on groups ignored the selected months](bugs/b1044-selected-months-ignored.md)
- [B1045: A period that a shift had emptied got the first period's values](bugs/b1045-emptied-period-copies-the-first.md)
- [B1046: a dimension without a coordinate paired each level with itself](bugs/b1046-invented-index.md)
- [B1047, B1141: a saved map met half of its own grid](bugs/b1047-saved-map-half-the-globe.md)
- [B1048: `polyfit` and `interp` overflowed 292 years from their origin](bugs/b1048-distant-years-overflow.md)
- [B1049: `assign_coords` without an index was ignored](bugs/b1049-new-coordinates-ignored.md)
- [B105: the outer rows of a fine Gaussian grid were misplaced](bugs/b105-gaussian-latitudes.md)
- [B1050: one expression mixed two versions](bugs/b1050-expression-of-two-versions.md)
- [B1051, B1140: a dataset did not align with its own file](bugs/b1051-rounded-labels.md)
- [B1052: changes in place were dropped](bugs/b1052-changes-in-place.md)
- [B1053: a day that is not stored had no rain](bugs/b1053-absent-day.md)
- [B1054: an assigned weight counted once for each cell](bugs/b1054-assigned-weights.md)
- [B1055: ten small answers unlike xarray's](bugs/b1055-small-answers.md)
- [B1056: a slice across the seam lost its columns to a mask](bugs/b1056-slice-across-the-seam.md)
- [B1057: One date picked two steps of end-stamped means](bugs/b1057-one-date-two-steps.md)
- [B1058: A computed climatology was written out for every step](bugs/b1058-local-array-written-out.md)
- [B1059: Reductions of seconds came in nanoseconds](bugs/b1059-seconds-become-nanoseconds.md)
- [B106: a variable was given another's lead time, time or positions](bugs/b106-coordinates-of-another-variable.md)
- [B1060: A running standard deviation with `min_periods` stalled the client](bugs/b1060-rolling-spread-stalls.md)
- [B1061: Three everyday spellings ended in inner errors](bugs/b1061-inner-errors.md)
- [B107: running totals were taken if their bounds were on the lead times](bugs/b107-bounds-on-lead-times.md)
- [B108: a late `compaction` or `splitting` setting undid a newer one](bugs/b108-late-settings.md)
- [B1081: a `noleap` February mean landed on 29 February](bugs/b1081-noleap-mean-on-29-february.md)
- [B1082: a table with levels was sized as if each visit had a row](bugs/b1082-table-sized-by-visits.md)
- [B109: a node that missed an upgrade numbered versions in its own way after a recovery](bugs/b109-recovery-at-an-older-node.md)
- [B11: `status` overlooked a dead disk](bugs/b11-dead-disk-unnoticed.md)
- [B1100: `dataset create` through an earlier node dropped the calendar and the bounds](bugs/b1100-create-at-an-earlier-node.md)
- [B1102: a dataset that was created before `upgrade finalize` lost its labels](bugs/b1102-labels-cut-before-finalize.md)
- [B1103: members and leads of release 0.3.0's datasets paired by their numbers](bugs/b1103-members-paired-by-number.md)
- [B1104: a match paired 1000 hPa with 1000 Pa](bugs/b1104-match-pairs-bare-levels.md)
- [B1105: a monthly save ended in cftime's ValueError](bugs/b1105-save-of-kept-steps.md)
- [B1142: a swath's longitudes followed its first granule](bugs/b1142-swath-longitudes.md)
- [B1143: files, saves and submitted jobs passed over infinities](bugs/b1143-infinities-passed-over.md)
- [B1144: A cast to a shorter float did not round on the nodes](bugs/b1144-narrow-cast-ignored.md)
- [B1145: one flipped bit in `origin` kept a sound disk out](bugs/b1145-rotten-origin.md)
- [B1146: a node without disks was never made up for](bugs/b1146-node-without-disks-not-made-up-for.md)
- [B1147: an earlier client stored fill values in a finalized federation](bugs/b1147-earlier-readers-ingest.md)
- [B1148: eight-day means joined daily ones](bugs/b1148-eight-day-means-joined-daily-ones.md)
- [B115: `split` and `dataset alter` stayed at a node that was cut off](bugs/b115-split-and-alter-at-a-cut-off-site.md)
- [B1150: the permit that `configure` left founded a second catalog](bugs/b1150-leftover-permit.md)
- [B1151: overruled entries could come back behind a checkpoint](bugs/b1151-truncation-not-synced.md)
- [B1152: a second process erased pieces on a node's disks](bugs/b1152-two-processes-on-one-disk.md)
- [B1157: a sound voter was taken for an old copy](bugs/b1157-sound-voter-taken-for-old.md)
- [B116: a command whose every try was reset after some seconds never ended](bugs/b116-slow-resets-never-timed-out.md)
- [B1160: One expression counted end-stamped means in two months](bugs/b1160-end-stamped-months-shift.md)
- [B117: `cluster start-node` waited 90 s for a node that could not catch up](bugs/b117-start-node-waited-in-vain.md)
- [B1170: a step on 29 February was dropped though it had values](bugs/b1170-steps-with-values-dropped.md)
- [B1171: a copy through Python had its means a period late](bugs/b1171-python-copy-a-period-late.md)
- [B1172: of two gauges at one site, one was dropped if the sample was dry](bugs/b1172-twin-gauge-dropped.md)
- [B1173: a file of only flags was stored as measurements](bugs/b1173-file-of-only-flags.md)
- [B1174: bounds that were repeated along time were passed over](bugs/b1174-repeated-bounds-passed-over.md)
- [B1175: stale bounds became gaps, unseen](bugs/b1175-stale-bounds-became-gaps.md)
- [B1176: the two readers put dates before 1582 days apart](bugs/b1176-dates-before-1582.md)
- [B1177: Python refused a grid in which a cell had no position](bugs/b1177-cells-without-a-position.md)
- [B1178: projected grids with bare axes, or a false origin in km, were refused](bugs/b1178-bare-projected-axes.md)
- [B1179: Trixel refused its own results](bugs/b1179-own-results-refused.md)
- [B1180: each 29 February of `noleap` data was shown as a gap](bugs/b1180-leap-day-shown-as-gap.md)
- [B12: a copy that could not be opened still counted](bugs/b12-unreadable-copy-counted.md)
- [B1200: one federation's operator's token was sent to another's nodes](bugs/b1200-operator-token-to-another-federation.md)
- [B1204: a loaded result pickled with its user's token](bugs/b1204-token-in-loaded-result.md)
- [B122: a node could not write while the catalog was busy, and its drain never ended](bugs/b122-learner-lost-its-leader.md)
- [B1220: a recovery adopted pieces that only the page cache had](bugs/b1220-pieces-only-in-the-page-cache.md)
- [B1223: `recover --restored` was refused for a leader that had just died](bugs/b1223-recovery-refused-for-a-dead-leader.md)
- [B123: a drain was called stuck on a whole federation](bugs/b123-drain-called-stuck.md)
- [B1240: a join whose node never started could not be taken back](bugs/b1240-abandoned-join.md)
- [B1242: callers with `create=True` refused each other](bugs/b1242-racing-creators.md)
- [B1243: a restored dataset's waiting ingests were not compacted](bugs/b1243-restored-dataset-not-compacted.md)
- [B1260: a place, a row or stations were matched at 0 N 0 E](bugs/b1260-matched-at-zero.md)
- [B1261: a daily save erased the days before it](bugs/b1261-daily-save-erases.md)
- [B1262: a matched map's `lat` ran against its values](bugs/b1262-matched-map-upside-down.md)
- [B1263: a matched condition had three meanings where it had no partner](bugs/b1263-condition-without-partner.md)
- [B1264: days beyond the gauges were partners with no rain](bugs/b1264-partners-beyond-the-data.md)
- [B1265: the two operands of one `-` were of two versions](bugs/b1265-operands-of-two-versions.md)
- [B1266: `store.query` lost half of a globe from 0 to 360](bugs/b1266-written-job-half-the-globe.md)
- [B1267: A refresh kept days that had been deleted](bugs/b1267-refresh-keeps-deleted-days.md)
- [B1268: a matched season gained nine months](bugs/b1268-matched-season.md)
- [B1269: After `isel`, a matched mask was fetched whole](bugs/b1269-mask-fetched-whole.md)
- [B127: a granule whose name was garbled was said to be deleted](bugs/b127-garbled-argument.md)
- [B1270: A match without partners gave no warning after an everyday step](bugs/b1270-match-without-warning.md)
- [B1271: Threads left xarray's options off, and warnings muted](bugs/b1271-threads-change-options.md)
- [B1272: a bootstrap counted each day once](bugs/b1272-repeated-labels.md)
- [B13: a leader whose disk hung went on leading](bugs/b13-hung-leader-disk.md)
- [B130: a node could not write while its source knew no leader, and the catalog was busy](bugs/b130-source-without-a-leader.md)
- [B1301: a first save that failed over forgot a halo that had been confirmed](bugs/b1301-first-save-forgot-a-halo.md)
- [B1320: a save wiped the periods that its driving stage left out](bugs/b1320-save-beyond-its-stage.md)
- [B1321: the next month's export overwrote the first half of a granule](bugs/b1321-export-overwrote-half-a-granule.md)
- [B1322: a swath's regional export replaced whole granules](bugs/b1322-regional-export-replaced-granules.md)
- [B1323: a granule replaced its namesake of the day before](bugs/b1323-next-granule-shares-an-end.md)
- [B1324: an export overwrote that of another dataset of the same name](bugs/b1324-export-of-a-namesake-overwritten.md)
- [B1325: a month replaced its first day](bugs/b1325-month-replaced-its-first-day.md)
- [B1326: a radar's bins were misplaced](bugs/b1326-radar-bins-misplaced.md)
- [B1327: other forecast runs replaced stored ones unasked](bugs/b1327-noon-runs-replaced-midnight-runs.md)
- [B1328: an ODIM map's `undetect` was missing though it unpacks to 0](bugs/b1328-undetect-of-a-map.md)
- [B1329: HDF4's unwritten integers were stored as values](bugs/b1329-unwritten-integers-of-hdf4.md)
- [B133: a variable still got another's valid time, offsets or positions](bugs/b133-more-coordinates-of-others.md)
- [B134: running totals passed beside a valid time, and sound dekads were refused](bugs/b134-more-bounds-on-lead-times.md)
- [B1340: one node's file expired the versions of a running federation](bugs/b1340-one-file-sets-the-retention.md)
- [B1341: `member drain SITE` took a node of another site](bugs/b1341-node-named-as-a-site.md)
- [B135: GRIB2 in a model's calendar was dated as Gregorian](bugs/b135-grib-calendars.md)
- [B136: positions of an odd name, absent or in `°W`, and unwritten text, were misread](bugs/b136-last-oddities-of-readers.md)
- [B1360: steps of other bounds still replaced stored ones](bugs/b1360-step-of-another-series.md)
- [B1361: a bulk ingest's commit did not check its steps' bounds](bugs/b1361-bulk-commit-and-steps.md)
- [B1362: the next day's first record replaced the whole day before](bugs/b1362-first-record-replaced-a-day.md)
- [B1363: an earlier client still created datasets in a finalized federation](bugs/b1363-earlier-client-created-datasets.md)
- [B1364: a file with usual bounds was refused at a node of 0.3.0](bugs/b1364-usual-bounds-refused.md)
- [B1365: parts of two granules got one file name](bugs/b1365-parts-with-one-name.md)
- [B137: running totals without any bounds pass for sums over each step (open)](bugs/b137-sums-without-bounds.md)
- [B138: after an upgrade, one node acknowledged a setting that the others refused](bugs/b138-count-of-settings-behind.md)
- [B1380: a `dir` from a snapshot was not seen to be older than its disks](bugs/b1380-snapshot-of-dir.md)
- [B1381: a dead disk passed for a full one](bugs/b1381-dead-disk-passed-for-full.md)
- [B1382: flags, or a change of units, passed for proof that a gauge was a copy](bugs/b1382-flags-proved-a-copy.md)
- [B14: one hung disk stopped all ingests](bugs/b14-hung-disk-stops-ingests.md)
- [B142: the estimate of a join's lists of steps refused a job that fits](bugs/b142-estimate-refused-a-job-that-fits.md)
- [B1420: a user's function was called again, with later values](bugs/b1420-function-called-again.md)
- [B1421: a rebuilt result had only the old steps](bugs/b1421-rebuilt-with-old-steps.md)
- [B1422: `to_job()` gave the job of another expression](bugs/b1422-job-of-another-expression.md)
- [B1423: a saved ratio could not be refreshed once a divisor was 0](bugs/b1423-saved-ratio-was-stuck.md)
- [B1424: a month between two `datetime.date`s could not be saved](bugs/b1424-month-between-two-dates.md)
- [B143: `dataset alter` counted failed nodes as progress](bugs/b143-failed-nodes-counted-as-progress.md)
- [B144: a method over lead times hid running totals](bugs/b144-method-over-lead-times.md)
- [B1440: a snapshot of `dir` that was restored twice erased the later cells](bugs/b1440-snapshot-restored-twice.md)
- [B1441 and B1442: zones and dates were taken in the standard calendar](bugs/b1441-zones-and-dates-in-other-calendars.md)
- [B1443: a saved ratio was still stuck if its division was in a stage](bugs/b1443-staged-ratio-was-stuck.md)
- [B145: a quantile that lacked a tile outlasted its timeout](bugs/b145-quantile-outlasted-its-timeout.md)
- [B15: one hung source stopped repair](bugs/b15-hung-source-stops-repair.md)
- [B16: write errors outlasted their cause](bugs/b16-write-errors-outlast-their-cause.md)
- [B17: a widening that did not fit filled the disks](bugs/b17-widening-fills-disks.md)
- [B18: a nearly full disk stalled a drain](bugs/b18-nearly-full-disk-stalls-drain.md)
- [B19: compressed HDF5 chunks were stored as garbage](bugs/b19-hdf5-chunks-garbled.md)
- [B20: values were invented, lost or half unpacked](bugs/b20-values-misread.md)
- [B201: `--keep-last` discarded granules that shared only a name](bugs/b201-keep-last-namesakes.md)
- [B202: a mosaic dropped a failed download](bugs/b202-mosaic-failed-download.md)
- [B203: a bulk ingest was acknowledged on the copies of dead nodes](bugs/b203-bulk-acknowledged-on-dead-nodes.md)
- [B204: two names that were not UTF-8 were one granule](bugs/b204-names-that-are-no-text.md)
- [B205: `--incremental` kept the steps of a withdrawn file](bugs/b205-withdrawn-file.md)
- [B206: a file was skipped for one that was then refused](bugs/b206-skipped-for-a-refused-file.md)
- [B207: `--incremental` skipped files whose cells were lost](bugs/b207-incremental-lost-cells.md)
- [B208: a bulk ingest mixed two editions of a file](bugs/b208-mixed-editions.md)
- [B209: a wildcard passed over an unreadable folder](bugs/b209-unreadable-folder.md)
- [B21: a dated file passed as timeless](bugs/b21-dated-file-timeless.md)
- [B210: `--incremental` missed a change to a TIFF's sidecar](bugs/b210-changed-sidecar.md)
- [B211: a second export left a deleted granule's file unmentioned](bugs/b211-second-export.md)
- [B22: of two times, the wrong one was taken](bugs/b22-wrong-time-chosen.md)
- [B221: `recover --from` swept the last copies of pieces that had moved](bugs/b221-recovery-sweeps-last-copies.md)
- [B222: before `upgrade finalize`, a plain drop was a purge](bugs/b222-drop-before-finalize.md)
- [B223: an earlier node took running totals, and summed them](bugs/b223-running-totals-mid-upgrade.md)
- [B224: an upgrade refused a confirmed job](bugs/b224-confirmed-job-refused.md)
- [B225: a timeless split stopped joins](bugs/b225-timeless-split.md)
- [B226: `dataset show --snapshot` described another dataset](bugs/b226-show-another-dataset.md)
- [B227: a tag kept later ingests](bugs/b227-tag-keeps-later-ingests.md)
- [B228: an earlier node let a namesake replace a granule](bugs/b228-namesake-mid-upgrade.md)
- [B229: `recover --from` ended half done](bugs/b229-recovery-ends-half-done.md)
- [B23: files with other levels were mixed into one series](bugs/b23-levels-mixed.md)
- [B230: `dataset show` miscounted cells after a delete](bugs/b230-cells-after-delete.md)
- [B24: a negation, and other parts of a job, were dropped](bugs/b24-job-text-dropped.md)
- [B241: a revoked operator recovered the catalog](bugs/b241-revoked-operator-recovers.md)
- [B242: revoked tokens stopped the catalog](bugs/b242-revoked-tokens-stop-catalog.md)
- [B243: a job under another's expired id got that job's result](bugs/b243-expired-job-id-leaks-result.md)
- [B244: a revoked operator cancelled another's job](bugs/b244-revoked-user-cancels-job.md)
- [B245: a reader got a chunk over HTTP long after losing the grant](bugs/b245-revoked-reader-gets-chunk.md)
- [B246: the withdrawn operator's token added an operator](bugs/b246-withdrawn-operator-token-writes.md)
- [B247: a revoked user read restricted cells at a site that was cut off](bugs/b247-revoked-user-reads-at-cut-off-site.md)
- [B248: a signed address outlived `--new-token`](bugs/b248-signed-address-outlives-token.md)
- [B25: a Zarr result was published cut short](bugs/b25-zarr-result-cut-short.md)
- [B26: a bulk loader could give one version two answers](bugs/b26-loader-answers-by-node.md)
- [B261: a curvilinear stage lost its cells](bugs/b261-empty-positions.md)
- [B262: a save erased a step before its range](bugs/b262-save-erased-earlier-step.md)
- [B263: a part of a month was saved as the whole](bugs/b263-part-period-through-stage.md)
- [B264: a cancelled save committed](bugs/b264-cancelled-save-committed.md)
- [B265: a stage added up running totals](bugs/b265-stage-dropped-marks.md)
- [B266: bilinear regridding counted a zonal cell twice](bugs/b266-lone-column-twice.md)
- [B267: steps that were stamped after their bounds moved](bugs/b267-stamps-past-their-bounds.md)
- [B268: a stage that copied one level crossed between sites](bugs/b268-levels-by-formula.md)
- [B269: a stage of single cells crossed between sites after a compaction](bugs/b269-replaced-steps-counted.md)
- [B27: sound files were called damaged](bugs/b27-sound-files-refused.md)
- [B270: a compaction made a confirmed job too large](bugs/b270-estimate-refused-later.md)
- [B271: `unmatched` lacked its joins](bugs/b271-unmatched-absent.md)
- [B28: any user could erase history, and remove nodes](bugs/b28-any-user-erases-history.md)
- [B281: a member in memory replaced another](bugs/b281-named-member.md)
- [B282: positions in memory were taken for plain degrees](bugs/b282-positions-in-memory.md)
- [B283: means in memory were a month late](bugs/b283-methods-in-memory.md)
- [B284: a surface variable was summed once for each level of another](bugs/b284-surface-variable-per-level.md)
- [B285: an open slice of descending levels took the other side](bugs/b285-open-level-slice.md)
- [B286: an open slice of longitudes took other cells](bugs/b286-open-longitude-slice.md)
- [B287: a slice dropped a float32 level at its end](bugs/b287-float32-level-slice.md)
- [B288: `store.query` dropped a `!` and a repeated key](bugs/b288-second-job-parser.md)
- [B289: reducing a written job's result lost its outer boxes](bugs/b289-written-stage-outer-boxes.md)
- [B29: any user could use up all splits](bugs/b29-any-user-uses-up-splits.md)
- [B290: an old handle read a part of a new dataset](bugs/b290-old-handle.md)
- [B291: An entry with `%` in its name is missing over HTTP, or is another](bugs/b291-percent-in-entry.md)
- [B292: GDAL 3.6 reads a chunk's error as missing values](bugs/b292-gdal-without-name.md)
- [B293: xarray on zarr-python 2 reads a dead node as missing values](bugs/b293-zarr-python-2.md)
- [B294: a download beside an ingest crashed Python](bugs/b294-netcdf-from-two-threads.md)
- [B295: standardized anomalies were refused as a circle](bugs/b295-false-circle-of-stages.md)
- [B296: GDAL reads a dead node as missing values](bugs/b296-gdal-dead-node.md)
- [B297: a slice of months over the new year took the others](bugs/b297-month-slice.md)
- [B298: selected regions were downloaded without their names](bugs/b298-region-names-through-stages.md)
- [B299: Python 3.13 refuses a node's certificate](bugs/b299-key-identifiers.md)
- [B30: a removed node kept the Raft port](bugs/b30-removed-node-keeps-raft.md)
- [B30: a misled node passed on a false catalog](bugs/b30a-false-catalog-spread.md)
- [B30: four attempts on what is left, which failed](bugs/b30b-attempts-on-the-rest.md)
- [B31: the keys of every job's regions were kept](bugs/b31-keys-of-jobs-kept.md)
- [B311: ECMWF's monthly means in GRIB1 were a month early](bugs/b311-grib1-monthly-means.md)
- [B312: seasonal forecasts' means were a month late](bugs/b312-grib1-seasonal-means.md)
- [B313: NARR's rain was a probability](bugs/b313-grib1-local-tables.md)
- [B314: MRMS's ZDR lost its values of -1 and -3](bugs/b314-mrms-zdr.md)
- [B315: an unscaled TIFF was unpacked again](bugs/b315-tiff-unpacked-twice.md)
- [B316: pixels under an alpha band counted](bugs/b316-tiff-masks.md)
- [B317: a TIFF of another quantity joined a series](bugs/b317-tiff-series.md)
- [B318: of several arrays with one name, only the last was kept](bugs/b318-arrays-of-one-name.md)
- [B319: echo tops of another threshold replaced the stored ones](bugs/b319-echo-tops.md)
- [B32: an ingest stream kept its unknown fields](bugs/b32-unknown-fields-kept.md)
- [B320: ODIM volumes with quality fields were called damaged](bugs/b320-odim-quality.md)
- [B321: GDAL's `valid_range={150,400}` was refused](bugs/b321-tiff-lists.md)
- [B322: the user's `PROJ_DATA` made sound files fail](bugs/b322-users-proj.md)
- [B323: the job offered for WRF's heat flux was 13 times too large](bugs/b323-wrf-signed-totals.md)
- [B324: NetCDF on another datum was misplaced](bugs/b324-netcdf-datums.md)
- [B325: a cut ragged file moved observations](bugs/b325-ragged-subsets.md)
- [B326: only one quantity of a ragged file could be read](bugs/b326-ragged-quantities.md)
- [B327: GRIB2 in millidegrees was misplaced](bugs/b327-grib2-subdivisions.md)
- [B33: a join within bounds held thousands of totals at once](bugs/b33-totals-held-at-once.md)
- [B34: the debug log had the tokens](bugs/b34-debug-log-has-tokens.md)
- [B341: running values beside a stage timed out at one of four sites](bugs/b341-stage-beside-running-values-timed-out.md)
- [B342: a fourth site made a confirmed job with running values unfetchable](bugs/b342-fourth-site-ended-jobs.md)
- [B343: `dataset show` failed, and then stopped its node](bugs/b343-saves-in-one-reply.md)
- [B344: one reader of a large map always got 503](bugs/b344-chunks-charged-for-axes.md)
- [B345: one user's slow exports shut out all others](bugs/b345-slow-exports-shut-out-others.md)
- [B346: a stage took the room that ingests needed](bugs/b346-stage-fills-disk.md)
- [B347: a full temporary folder broke a node for good](bugs/b347-full-temporary-folder.md)
- [B348: one user took all the room for datasets](bugs/b348-one-user-takes-room-for-datasets.md)
- [B349: a long ingest gave up when its site was cut off](bugs/b349-silent-work-counted-as-waiting.md)
- [B35: certificates ended after ten years, and nothing said so](bugs/b35-certificates-expire.md)
- [B350: a node refused its own data in another locale](bugs/b350-other-locale.md)
- [B351: A polar trixel's colour covers a quarter of the Earth](bugs/b351-trixel-fills-outside.md)
- [B352: A grid across the date line is stretched round the Earth](bugs/b352-pacific-grid-stretched.md)
- [B353: A series' axis loses its first digits](bugs/b353-axis-loses-digits.md)
- [B354: A refused job stands beside the last job's map](bugs/b354-refused-job-beside-old-map.md)
- [B355: Extreme values take the colour of others](bugs/b355-colours-cut-off.md)
- [B356: The last box is painted over the first](bugs/b356-last-box-over-first.md)
- [B357: The reading keeps the earlier day's value](bugs/b357-stale-reading.md)
- [B358: A tab's next user reads the last user's job](bugs/b358-job-outlives-sign-out.md)
- [B36: a job that waited for merge memory neither ended nor timed out](bugs/b36-merge-memory-no-timeout.md)
- [B361: a scenario in a group replaced another](bugs/b361-group-attributes.md)
- [B362: a selected scenario replaced another](bugs/b362-global-coordinates.md)
- [B363: NetCDF-4's words lost their letters](bugs/b363-netcdf4-letters.md)
- [B364: EAMxx's means were a month late](bugs/b364-eamxx-means.md)
- [B365: a mark for missing cells was passed over](bugs/b365-unread-marks.md)
- [B366: an answer about one Zarr fill was applied to another](bugs/b366-zarr-fill-answer.md)
- [B367: a valid range in netCDF-C's Zarr hid every value](bugs/b367-nczarr-types.md)
- [B368: unwritten doubles in netCDF-C's Zarr were data](bugs/b368-nczarr-default-fill.md)
- [B369: WRF's rain in daily buckets was summed many times](bugs/b369-wrf-periods.md)
- [B37: frozen nodes stretched the timeout](bugs/b37-result-overruns-timeout.md)
- [B370: a result by step was a month late when ingested](bugs/b370-result-by-step-late.md)
- [B371: an export gave running totals false bounds](bugs/b371-export-of-totals.md)
- [B372: an empty Zarr store was passed over unnamed](bugs/b372-empty-store.md)
- [B373: an ingest that had waited was acknowledged on the copies of dead nodes](bugs/b373-waiting-ingest-acknowledged-on-dead-nodes.md)
- [B374: an ingest exited with 2, and stored everything](bugs/b374-refused-ingest-takes-effect.md)
- [B375: a Python save gave up when its site was cut off](bugs/b375-python-save-cut-off.md)
- [B376: a Python bulk ingest was lost with its site](bugs/b376-python-bulk-ingest-cut-off.md)
- [B377: a save outlasted its timeout](bugs/b377-save-outlasts-timeout.md)
- [B378: a bulk ingest outlasted its timeout](bugs/b378-bulk-ingest-outlasts-timeout.md)
- [B38: a submitted job ignored the limit on bytes between sites](bugs/b38-limit-between-sites.md)
- [B381: one failed read erased a voter's log](bugs/b381-read-error-erases-raft-log.md)
- [B382: a failed sync left a hole in a voter's log](bugs/b382-failed-sync-leaves-hole.md)
- [B383: one failed stat overwrote a node's identity](bugs/b383-stat-error-overwrites-identity.md)
- [B384: a loss of power emptied a new cluster's files](bugs/b384-power-loss-empties-cluster-folder.md)
- [B385: a save stored a damaged scratch file](bugs/b385-save-stores-damaged-scratch.md)
- [B386: a disk without inodes looked well](bugs/b386-stalled-repair-counts-as-progress.md)
- [B387: a comma in `dir` stopped a new node](bugs/b387-comma-in-data-folder.md)
- [B388: a host with an underscore stopped the federation](bugs/b388-host-with-underscore.md)
- [B39: summaries and partials that were single cells crossed between sites](bugs/b39-single-cells-crossed.md)
- [B391: a backup of a damaged catalog replaced a good one](bugs/b391-damaged-backup-replaces-good-one.md)
- [B392: a stale node's catalog had less than the backup](bugs/b392-stale-node-defeats-backup.md)
- [B393: the critical alert resolved when the last node died](bugs/b393-no-alert-when-all-are-dead.md)
- [B394: installed under umask 027, no node started](bugs/b394-strict-umask.md)
- [B395: a gateway without a route to its site was believed](bugs/b395-gateway-believed.md)
- [B396: a job failed at a node without its uplink](bugs/b396-merger-without-uplink.md)
- [B397: `cluster up` waited five minutes for a lost catalog](bugs/b397-cluster-up-waits-for-lost-catalog.md)
- [B40: the byte counters left out cancelled calls](bugs/b40-counters-missed-cancelled-calls.md)
- [B401: a lost piece was wanted for ever](bugs/b401-needless-loss.md)
- [B402: an ingest that failed over counted `out_of_range` twice](bugs/b402-out-of-range-twice.md)
- [B403: a node whose index could not be loaded stopped splits](bugs/b403-failed-index-stops-splits.md)
- [B404: a backup whose members were all replaced could not be recovered](bugs/b404-backup-outlives-its-members.md)
- [B41: long tracks made a dataset unreadable](bugs/b41-long-tracks-unreadable.md)
- [B410: a mask with levels was read at its first only](bugs/b410-mask-with-levels.md)
- [B411: options for data in memory were passed over](bugs/b411-options-in-memory.md)
- [B412: a second reduction counted cells outside a curvilinear selection](bugs/b412-curvilinear-selection.md)
- [B413: an instant without a method moved with the sums beside it](bugs/b413-unmarked-instant-moved.md)
- [B414: a stage by step made means of instants](bugs/b414-stage-made-instants-means.md)
- [B415: a window over an instant moved it](bugs/b415-self-join-moved-instants.md)
- [B416: a CORDEX scenario or a CMIP5 member in memory replaced another](bugs/b416-runs-in-memory.md)
- [B417: later arrays forgot the chosen positions](bugs/b417-choices-in-memory.md)
- [B418: `coords` and `sel` disagreed about steps stamped at their end](bugs/b418-end-stamped-labels.md)
- [B419: a slice between a grid's own float32 positions dropped its end](bugs/b419-float32-positions.md)
- [B42: a job needed a lost piece of which it could see no cell](bugs/b42-replaced-cells-still-needed.md)
- [B420: in GDAL's Zarr, another run replaced the stored one](bugs/b420-gdal-zarr-runs.md)
- [B421: GDAL's Zarr of several steps was refused](bugs/b421-gdal-zarr-steps.md)
- [B422: an export forgot its dataset's constants](bugs/b422-export-constants.md)
- [B423: a saved dataset's regions got another stage's names](bugs/b423-labels-of-another-stage.md)
- [B425: a dataset that 0.2.0 saved could not be refreshed](bugs/b425-earlier-save-not-refreshed.md)
- [B426: a quality flag in a formula was refused](bugs/b426-flag-in-a-formula-refused.md)
- [B427: Data that xarray could not write was refused from memory](bugs/b427-unwritable-arrays.md)
- [B428: A date in a band's description split a TIFF series](bugs/b428-dates-in-bands.md)
- [B429: GRIB of another origin replaced a step](bugs/b429-grib-origin.md)
- [B43: an ingest was acknowledged on the receipts of dead nodes](bugs/b43-receipts-of-dead-nodes.md)
- [B430: Another forecast run replaced a step in NetCDF](bugs/b430-netcdf-runs.md)
- [B431: Four kinds of attribute were in no description](bugs/b431-undescribed-attributes.md)
- [B432: The export of a namesake replaced any unit](bugs/b432-namesake-export.md)
- [B433: stages still added up overlapping sums and running totals](bugs/b433-overlap-through-stages.md)
- [B434: a refresh stored overlapping periods](bugs/b434-periods-out-of-step.md)
- [B435: a rotted manifest made a backup of an older catalog](bugs/b435-rotted-manifest-backed-up.md)
- [B44: after a recovery, a site and two nodes could be a quorum](bugs/b44-too-few-seats-after-a-recovery.md)
- [B445: a gateway without a route failed small ingests](bugs/b445-gateway-blames-few.md)
- [B446: a rack without a route was believed about its site](bugs/b446-rack-blames-its-site.md)
- [B447: Python's save was refused after it had taken effect](bugs/b447-saved-yet-refused.md)
- [B45: a recovery went ahead without a voter that it did not know of](bugs/b45-recovery-overlooks-a-voter.md)
- [B455: a packed TIFF lost its valid range](bugs/b455-lone-end-of-range-dropped.md)
- [B456: a scale of 1.000000e+00 dropped a TIFF's range](bugs/b456-scale-of-one-dropped-range.md)
- [B457: a packed float TIFF was stored unscaled](bugs/b457-packed-floats-unasked.md)
- [B458: a ragged file with spare room was refused](bugs/b458-unwritten-bytes.md)
- [B46: a Zarr store that was moved during its ingest was stored as missing](bugs/b46-zarr-store-moved.md)
- [B460: a month's last end-stamped step could not be picked from that month](bugs/b460-picked-stamp.md)
- [B461: `missing_values = 0` hid every zero](bugs/b461-count-taken-for-a-mark.md)
- [B47: a constant GRIB2 field was read a hundred times too small](bugs/b47-constant-grib-field.md)
- [B470: a compacted ingest was acknowledged uncounted](bugs/b470-compacted-before-acknowledgement.md)
- [B471: the repeat of a save brought a dropped dataset back, open to all](bugs/b471-repeated-save-undid-a-drop.md)
- [B472: a save that had been committed exited 2, as cancelled](bugs/b472-committed-save-called-cancelled.md)
- [B473: an operator's command took effect twice when its reply was lost](bugs/b473-settings-changed-twice.md)
- [B48: a grid mapping's scale was ignored, and a sinusoidal one dropped cells](bugs/b48-grid-mappings.md)
- [B480: the console drew stations as long hairlines](bugs/b480-stations-as-hairlines.md)
- [B481: `--incremental --keep-last` skipped a file whose step it had just replaced](bugs/b481-keep-last-flipped.md)
- [B482: a TIFF that GDAL had unpacked was refused](bugs/b482-unscaled-tiff-refused.md)
- [B483: a lone end of a range hid every value of GDAL's copy, or none](bugs/b483-lone-end-lost-its-type.md)
- [B484: a TIFF's steps were unpacked by its first band's scale](bugs/b484-steps-packed-otherwise.md)
- [B485: a folder that was reached through `link/..` was dropped for its namesake](bugs/b485-folder-behind-a-link.md)
- [B486: a compressed TIFF was read without its sidecar](bugs/b486-compressed-tiff-sidecar.md)
- [B487: Back showed a tab's next user the last user's job](bugs/b487-back-after-sign-out.md)
- [B488: Python did not name the files that a load refused](bugs/b488-refused-files-unnamed.md)
- [B489: a depth after a band's date was taken for part of it](bugs/b489-depth-taken-for-a-date.md)
- [B49: missing values that were listed in text counted as values](bugs/b49-marks-in-text.md)
- [B490: the console guessed a grid's extents](bugs/b490-console-guessed-extents.md)
- [B491: another forecast run replaced steps unasked](bugs/b491-run-in-attributes-or-leads.md)
- [B492: periods beyond the data counted as zeros](bugs/b492-periods-beyond-the-data.md)
- [B493: a mosaic joined tiles of two experiments](bugs/b493-mosaic-of-two-experiments.md)
- [B494: GDAL's Zarr of a variable with a valid range was refused](bugs/b494-gdal-zarr-range-refused.md)
- [B495: `recover --from` shut out nodes at removed members' addresses](bugs/b495-removed-members-address.md)
- [B496: nothing waited for a backup's pieces](bugs/b496-held-pieces-not-awaited.md)
- [B497: a small mask could not be read after `recover --from`](bugs/b497-mask-without-holders.md)
- [B498: an interrupted `recover --from` gave no operator's token](bugs/b498-interrupted-recovery-locks-out.md)
- [B50: an upgrade that was refused had already changed the folder](bugs/b50-refused-upgrade.md)
- [B51: a GRIB2 interval with two dates took one in silence](bugs/b51-grib-interval-with-two-dates.md)
- [B510: a compaction released last copies](bugs/b510-compaction-swept-last-copies.md)
- [B511: the sweep counted copies that had rotted](bugs/b511-sweep-trusted-indexes.md)
- [B512: nobody scrubbed what only a backup kept](bugs/b512-held-pieces-not-scrubbed.md)
- [B513: one node that was catching up held up acknowledgements](bugs/b513-unready-witness.md)
- [B514: two failed looks erased a Raft log](bugs/b514-ratis-formats-a-log.md)
- [B515: a deposed leader changed a voter's seats](bugs/b515-deposed-leaders-seats.md)
- [B516: a voter refused a leader that had purged its log](bugs/b516-purged-leader-refused.md)
- [B517: zeros in the index's manifest hid pieces](bugs/b517-zeros-in-manifest.md)
- [B518: an upgrade refused an acknowledged write of format 2](bugs/b518-format-2-write-refused.md)
- [B519: an old copy of the folder founded a second federation](bugs/b519-old-permit-founds-again.md)
- [B52: a kill between two renames left no Zarr result](bugs/b52-zarr-result-absent.md)
- [B520: a full name did not cover a newer dataset](bugs/b520-newer-driver.md)
- [B521: a node stopped after two recoveries](bugs/b521-stop-after-two-recoveries.md)
- [B522: `recover` took a node of an earlier release for down](bugs/b522-recover-at-an-earlier-node.md)
- [B523: a drain returned while a hinted copy was still needed](bugs/b523-drain-left-hinted-copies.md)
- [B525: one platform's track replaced another's](bugs/b525-tracks-of-two-platforms.md)
- [B526: ODIM's packing was passed over if a whole sweep had it](bugs/b526-odim-inherited-packing.md)
- [B527: anticlockwise rays lay on the far side of the radar](bugs/b527-anticlockwise-rays.md)
- [B528: CfRadial's bins were misplaced](bugs/b528-cfradial-rays.md)
- [B529: a TIFF's fourth band was taken for alpha](bugs/b529-fourth-band-as-alpha.md)
- [B53: a granule that was named by its path was said to be deleted](bugs/b53-granule-deleted-by-path.md)
- [B530: `--zarr-fill V=missing` did nothing on xarray's stores of version 3](bugs/b530-zarr-3-fill-ignored.md)
- [B531: a folder with a TIFF's overviews or mask was refused](bugs/b531-overviews-refused.md)
- [B532: pyproj's polar grid mappings were refused](bugs/b532-polar-origin.md)
- [B533: nested or transposed shards were refused](bugs/b533-nested-shards.md)
- [B534: times with a zone raised a bare `TypeError` in Python](bugs/b534-times-with-a-zone.md)
- [B54: nodes that joined at once got one name](bugs/b54-joins-at-once.md)
- [B540: one starved node failed jobs (K1)](bugs/b540-starved-node-fails-jobs.md)
- [B541: `status` called tiles out of reach after a split (K11)](bugs/b541-out-of-reach-after-split.md)
- [B542: splits and exports outlasted their timeouts](bugs/b542-split-and-export-outlast-timeout.md)
- [B543: a cancelled run went on if its coordinator was frozen](bugs/b543-cancelled-run-goes-on.md)
- [B544: a hedged chunk could close a save's scratch file](bugs/b544-hedge-closes-spool.md)
- [B55: a voter looked alive after one of Ratis's threads had ended](bugs/b55-ended-threads-of-ratis.md)
- [B550: a join by bounds fetched a halo from another site that nobody had asked for](bugs/b550-undeclared-halo-crossed.md)
- [B551: a halo from another site brought cells beyond it](bugs/b551-whole-patches-crossed.md)
- [B552: a join ran out of memory at a site that lacked a neighbouring tile](bugs/b552-large-halo-exhausted-a-job.md)
- [B553: a job under the limit between sites was stopped midway](bugs/b553-job-stopped-midway.md)
- [B554: `within_site` left out the hop from a gateway, and an overtaken node's last work](bugs/b554-gateway-hop-not-counted.md)
- [B56: a voter that could not write its term started again with an earlier one](bugs/b56-term-not-written.md)
- [B560: `restrict` returned before all nodes had heard](bugs/b560-restriction-not-heard.md)
- [B561: a node that had just started went by old rights](bugs/b561-restarted-node-delivers.md)
- [B562: commands exited with 2 after a change](bugs/b562-refused-after-a-change.md)
- [B563: `dataset restore` passed a quota](bugs/b563-restore-passes-quota.md)
- [B564: a grant to a dropped dataset could not be taken back](bugs/b564-dropped-grants-fixed.md)
- [B565: finished jobs stayed `running`](bugs/b565-jobs-stay-running.md)
- [B566: cancelled jobs' results stayed on disk](bugs/b566-cancelled-results-stay.md)
- [B567: ingests that compress well passed for slow](bugs/b567-compressed-ingests-evicted.md)
- [B57: a voter never voted again if its disk filled just as Ratis was stopping](bugs/b57-ratis-never-stopped.md)
- [B575: a hole counted as inside where it left its polygon, or met another hole](bugs/b575-holes-outside-polygons.md)
- [B576: sound jobs and exports were refused](bugs/b576-small-refusals-of-saves.md)
- [B577: a full disk cost a voter its seat](bugs/b577-full-disk-cost-a-seat.md)
- [B58: a node's catalog stayed closed if its disk filled while it was being opened again](bugs/b58-store-left-closed.md)
- [B580: of NetCDF files joined by `cat`, only the first was stored](bugs/b580-files-joined-end-to-end.md)
- [B581: GDAL's Zarr of several bands was stored without its mark and scale](bugs/b581-gdal-zarr-lost-its-mark.md)
- [B582: GDAL's Zarr of signed bytes read -10 as 246](bugs/b582-gdal-zarr-lost-its-sign.md)
- [B583: the text report named only three strays](bugs/b583-strays-unnamed.md)
- [B584: an empty granule was stored at every incremental run](bugs/b584-empty-granule-stored-again.md)
- [B585: the console's first job failed on a dataset named `null`](bugs/b585-dataset-named-null.md)
- [B59: a variable of the same name in another group was stored in its place](bugs/b59-namesake-in-another-group.md)
- [B590: repair crossed a link for a minute after a call had stalled (K4)](bugs/b590-repair-after-a-stall.md)
- [B591: repair crossed a link while the site's other holder restarted](bugs/b591-repair-beside-a-restart.md)
- [B592: repair copied halo supplements across a link, though its site could make them](bugs/b592-supplements-across-a-link.md)
- [B60: GRIB2 fields of another statistic or level had the same name](bugs/b60-grib-fields-of-one-name.md)
- [B600: overlapping sums were added up if their first save had one step](bugs/b600-first-save-hid-an-overlap.md)
- [B601: a job far under the limit between sites was stopped midway](bugs/b601-moved-job-had-no-room.md)
- [B602: during an upgrade, a save timed out while its bytes flowed](bugs/b602-save-timed-out-mid-upgrade.md)
- [B603: a first save succeeded without the restriction that its dataset had been given](bugs/b603-discard-lost-a-restriction.md)
- [B604: jobs were refused while the whole site was drained](bugs/b604-drain-of-the-whole-site.md)
- [B605: a confirmed join by bounds was refused after the upgrade](bugs/b605-confirmed-join-refused.md)
- [B61: odd calendars, epochs and positions were misread](bugs/b61-odd-calendars-and-positions.md)
- [B610: a second `recover --from` never ended if `shared` was revoked](bugs/b610-second-recovery-never-ended.md)
- [B611: `status --check` succeeded just after `upgrade finalize`, while a backup's pieces lacked copies](bugs/b611-whole-too-soon-after-finalize.md)
- [B612: repair gave up a piece that a backup needed, since its holders were down](bugs/b612-gave-up-a-backups-piece.md)
- [B62: an entry called `region_name_length` broke the names of regions](bugs/b62-entry-named-as-a-dimension.md)
- [B620: steps outside a slice gave it empty periods](bugs/b620-steps-outside-a-slice.md)
- [B621: a TIFF lost its scale if its sidecar was compressed](bugs/b621-compressed-sidecars.md)
- [B622: a track from a DataFrame was refused if the command was installed](bugs/b622-positions-in-a-table.md)
- [B623: plain arrays needed the command](bugs/b623-doubts-wider-than-the-reader-s.md)
- [B624: an hour after a band's date was taken for its quantity](bugs/b624-hours-after-a-band-s-date.md)
- [B625: a run known by `base_time` replaced another unasked](bugs/b625-other-names-of-a-run-s-start.md)
- [B63: copies were released on the word of dead nodes](bugs/b63-release-on-dead-nodes-word.md)
- [B635: with four sites, some jobs did not outlive the one whole site](bugs/b635-loss-of-the-whole-site.md)
- [B64: a late `member drain`, `resume` or `weight` undid a newer one](bugs/b64-late-member-changes.md)
- [B640: a save that failed over undid the drop of its dataset](bugs/b640-a-second-attempt-undid-a-drop.md)
- [B641: two lost links of one node failed every ingest that began there](bugs/b641-two-lost-links.md)
- [B642: a holder that lacked a declared halo refused the job](bugs/b642-holder-without-halo-refuses.md)
- [B65: a job's counters missed what had crossed for a merger that died](bugs/b65-tally-missed-a-dead-merger.md)
- [B650: an array's stale encoding changed its values](bugs/b650-stale-encodings.md)
- [B651: a packed array was stored with other values than xarray's](bugs/b651-packing-in-float32.md)
- [B652: an array that no longer fitted its packing was stored as missing](bugs/b652-range-of-a-dropped-packing.md)
- [B653: a fourth band was still taken for alpha, if 255 marked most pixels](bugs/b653-marks-taken-for-opaque.md)
- [B654: periods beyond the data counted in a stage's time fields](bugs/b654-time-fields-beyond-the-data.md)
- [B656: arrays of another level, member or period joined a dataset](bugs/b656-other-series-in-memory.md)
- [B657: a file's dataset refused the same series as an array](bugs/b657-same-series-refused.md)
- [B658: after a save, a label picked another region](bugs/b658-labels-of-saved-regions.md)
- [B659: an expression could not refresh its own save](bugs/b659-refresh-refused.md)
- [B66: small ingests of several files ran one at a time](bugs/b66-small-ingests-queued.md)
- [B660: a categorical or nullable column raised TypeError](bugs/b660-types-of-pandas.md)
- [B661: an array with `_Unsigned` and a valid range was refused](bugs/b661-unsigned-range.md)
- [B662: a series of bands that are named as CHIRPS's files was refused](bugs/b662-version-before-a-bands-date.md)
- [B663: missing dates and durations in xarray's files were stored as -9.2e18](bugs/b663-nat-stored-as-a-number.md)
- [B665: after `recover --from`, a small mask was never repaired](bugs/b665-small-mask-never-repaired.md)
- [B666: after `recover --restored`, no operator's token worked](bugs/b666-restored-without-an-operator.md)
- [B667: signed addresses ended when their node was upgraded, or went back](bugs/b667-addresses-across-an-upgrade.md)
- [B668: `status --check` passed while a new disk lacked half of a backup's pieces](bugs/b668-check-passed-during-a-refill.md)
- [B67: after a recovery, every write waited for the lost nodes](bugs/b67-writes-waited-for-lost-nodes.md)
- [B670: any backup kept the dead holders of a lost piece from being drained](bugs/b670-backup-blocked-a-drain.md)
- [B671: a node rested three times as long as it had passed on a backup's pieces](bugs/b671-rest-after-passing-on.md)
- [B672: a refusal advised a grant on another dataset](bugs/b672-advice-named-a-namesake.md)
- [B68: blocks that a merger sent again counted twice against the limit on a result](bugs/b68-resent-blocks-passed-the-limit.md)
- [B69: a removal that would be refused kept the only survivor from recovering the catalog](bugs/b69-refused-removal-stops-recovery.md)
- [B690: a drain and a removal lost pieces that only a backup kept](bugs/b690-removal-lost-a-backups-pieces.md)
- [B691: a drain was called stuck while a backup's pieces were being passed on](bugs/b691-drain-stuck-beside-a-backup.md)
- [B692: a second recovery forgot halos, splits, settings and changes of members](bugs/b692-second-recovery-forgot-changes.md)
- [B693: a repeated `recover --from` said that it had undone what it had not](bugs/b693-repeated-recovery-claimed-too-much.md)
- [B694: `member join` gave a new node another machine's `listen`](bugs/b694-join-copied-listen.md)
- [B695: repair did not wait for a neighbour that had been down before](bugs/b695-patience-used-up.md)
- [B70: a paused recovery went on with what was no longer true](bugs/b70-paused-recovery.md)
- [B700: a dataset's steps came in one reply](bugs/b700-unpaged-steps.md)
- [B701: a long job waited for days behind its user's other job (K5)](bugs/b701-behind-ones-own-job.md)
- [B702: an ingest was slow to leave lost lanes, and showed 100% meanwhile (K5)](bugs/b702-slow-lanes.md)
- [B703: replacing alternating steps held up every other write (K5)](bugs/b703-alternating-steps.md)
- [B704: a swath's extent was far too wide (with B655)](bugs/b704-wide-swath-extent.md)
- [B705: cluster commands were refused once `shared` was revoked (with B669)](bugs/b705-cluster-commands-after-revocation.md)
- [B706: a sparse stage was refused for room that it did not need](bugs/b706-sparse-stage-refused.md)
- [B707: a coarse `trixel` join waited for its slowest holder](bugs/b707-unhedged-summaries.md)
- [B708: a lone job with long axes was told that others filled the memory](bugs/b708-lone-job-too-busy.md)
- [B71: a recovery took one node's answer for another's](bugs/b71-one-address-two-names.md)
- [B710: gaps in time counted as zeros](bugs/b710-gaps-counted-as-zeros.md)
- [B711: a client gave its token to a removed node](bugs/b711-token-to-a-removed-node.md)
- [B712: results that GDAL could not open](bugs/b712-results-that-gdal-could-not-open.md)
- [B713: Python's watching thread printed "Channel closed!"](bugs/b713-watch-on-a-closed-channel.md)
- [B714: an export in memory did not mean what its file does](bugs/b714-export-in-memory.md)
- [B72: a rebooted voter waited for a leader of a term that only it had](bugs/b72-rebooted-voter-ahead-of-its-leader.md)
- [B720: files of several tracks replaced each other](bugs/b720-files-of-several-tracks.md)
- [B721: a bare number after a band's date was guessed to be its time](bugs/b721-numbers-after-a-bands-date.md)
- [B722: no job was offered in place of a sum of daily maxima](bugs/b722-no-job-for-daily-maxima.md)
- [B723: the job offered for a sum of two totals mended only the first](bugs/b723-offer-mended-one-total.md)
- [B724: with `--stamps end`, the job offered for `--restart falls` added up whole totals](bugs/b724-falls-with-end-stamps.md)
- [B725: a mark for missing cells passed as harmless by one word of its name](bugs/b725-marks-with-harmless-words.md)
- [B726: another threshold, percentile or parameter joined a series](bugs/b726-chosen-numbers-not-held.md)
- [B727: a TIFF lost its scale if its sidecar was empty or cut short](bugs/b727-damaged-sidecar.md)
- [B73: a node of another release could join with an empty disk](bugs/b73-another-release-joins.md)
- [B730: comparisons and sums of counts skipped the gaps](bugs/b730-gaps-in-tests-and-sums.md)
- [B731: Python waited a second for each silent node](bugs/b731-a-second-for-each-silent-node.md)
- [B732: commands crashed on a home folder that Java cannot name](bugs/b732-home-that-is-no-path.md)
- [B733: granules outside the selected box gave it periods](bugs/b733-granules-outside-the-box.md)
- [B734: joined exports of two heights passed for the first](bugs/b734-joined-exports.md)
- [B74: a restored lone voter led, though a member without a seat had later ingests](bugs/b74-restored-lone-voter.md)
- [B740: after a site had joined, the earlier release could drain no node](bugs/b740-four-site-slots-before-finalize.md)
- [B741: a confirmed job was stopped midway at a site that is not whole](bugs/b741-fetch-at-a-lacking-site.md)
- [B742: jobs of min, max and count were stopped midway again](bugs/b742-margin-of-fixed-states.md)
- [B743: nothing healed while whole sites were being filled](bugs/b743-no-healing-during-a-fill.md)
- [B744: a short outage of the heir made a draining site give up slots](bugs/b744-heir-was-down.md)
- [B750: a packed array's mark was stored as a value](bugs/b750-marks-of-a-dropped-packing.md)
- [B751: a swath's saved series could not be refreshed once a cell lay further out](bugs/b751-saved-series-of-a-growing-swath.md)
- [B752: a mooring replaced another on its latitude, if its ids were over 1 MiB of text](bugs/b752-moorings-on-one-latitude.md)
- [B753: the job offered for joined totals added them together](bugs/b753-offer-added-joined-totals.md)
- [B754: levels of four digits after a band's date still joined one series](bugs/b754-levels-of-four-digits.md)
- [B755: bands with a start and an end, or a day and an hour, were refused](bugs/b755-start-and-end-after-a-date.md)
- [B756: an array whose level changed after its eighth step joined a series](bugs/b756-level-that-changes-late.md)
- [B757: a scene with packed axes had another grid as an array than as a file](bugs/b757-packed-axes.md)
- [B765: a disk that failed only at the sync looked well](bugs/b765-disk-that-fails-at-the-sync.md)
- [B766: a stage's pages of one value were read with their bytes reversed](bugs/b766-constant-pages-reversed.md)
- [B767: of two `recover --restored` at once, one could be refused](bugs/b767-overtaken-recovery-refused.md)
- [B775: one piece that was given up excused the rest of its batch](bugs/b775-one-loss-excused-a-batch.md)
- [B776: beside a backup, steady compaction kept `fully_replicated` false](bugs/b776-steady-compaction-left-doubt.md)
- [B777: after a refused removal, `fully_replicated` could stay false for an hour](bugs/b777-doubt-after-a-refused-removal.md)
- [B780: removing nodes that still ran 0.2.0 lost a backup's pieces](bugs/b780-earlier-nodes-left-with-pieces.md)
- [B781: a job that could not fit waited for a repair that was not due](bugs/b781-empty-halo-taken-for-lacking.md)
- [B782: in format 7, holders that restarted during their drain took a backup's piece along](bugs/b782-draining-holders-came-back.md)
- [B79: a witness could forget an entry in a loss of power](bugs/b79-witnesses-not-synced.md)
- [B800: a refused job starved while newer ones were let in](bugs/b800-refused-job-starved.md)
- [B805: a wiped site gathered halo supplements in vain, and before its pieces](bugs/b805-supplements-before-pieces.md)
- [B810: an array whose period changed after its eighth step was recorded with the first](bugs/b810-period-that-changes-late.md)
- [B811: without the command, positions that the reader refuses were stored](bugs/b811-positions-without-the-command.md)
- [B812: two wavelengths after a band's date passed for overpasses](bugs/b812-wavelengths-of-daily-steps.md)
- [B813: a grid mapping of WKT alone was ignored](bugs/b813-mapping-of-wkt-alone.md)
- [B820: `fully_replicated` stayed true though a holder had not vouched for a backup's pieces](bugs/b820-silent-holder-of-new-held-pieces.md)
- [B821: repair gave up a backup's piece after calls that had failed](bugs/b821-failed-copy-counted-as-search.md)
- [B822: `cluster up` failed after a plain `member remove`](bugs/b822-cluster-up-after-member-remove.md)
- [B823: an ingest whose every attempt was void exited with 1](bugs/b823-void-attempts-exited-1.md)
- [B824: a plain `recover` added no operator](bugs/b824-plain-recovery-added-no-operator.md)
- [B825: after a recovery, lost routes failed changes with all nodes up](bugs/b825-witnesses-took-no-detours.md)
- [B826: `split` could wait for twice its timeout](bugs/b826-split-waited-twice.md)
- [B83: a long ingest did not fail over when its coordinator's site was cut off](bugs/b83-long-ingest-cut-off.md)
- [B830: beside a backup, a brief pause left `fully_replicated` false](bugs/b830-brief-pause-left-doubt.md)
- [B84: `result` stayed at a cut-off site that lacked a tile](bugs/b84-result-at-a-cut-off-site.md)
- [B840: a further save kept the periods whose data had been deleted](bugs/b840-save-kept-deleted-periods.md)
- [B841: a rewritten export passed for the export once it was opened again](bugs/b841-rewritten-export-in-memory.md)
- [B842: one level of an export lost its member](bugs/b842-member-of-a-picked-level.md)
- [B843: an export's snapshot was held as a constant](bugs/b843-snapshot-held-as-a-constant.md)
- [B844: a save narrowed the selected latitudes of a swath's map](bugs/b844-save-narrowed-selected-latitudes.md)
- [B845: three kinds of mark in a packed array were stored as values](bugs/b845-marks-that-xarray-passes-over.md)
- [B846: sound packed arrays were refused, though their files were taken](bugs/b846-packed-axes-and-negative-scales.md)
- [B847: layers after a band's date passed for spans of time](bugs/b847-layers-taken-for-spans-of-time.md)
- [B848: a member that was given for each step was not compared](bugs/b848-member-of-each-step.md)
- [B849: a count over space brought back a cycle's empty months](bugs/b849-empty-months-in-a-third-stage.md)
- [B85: two recoveries from one backup gave the same versions](bugs/b85-two-recoveries-one-backup.md)
- [B850: a backup of format 7 shuts out nodes at removed members' addresses](bugs/b850-format-7-backup-on-replaced-machines.md)
- [B851: a lost node's old disk superseded a later recovery](bugs/b851-old-disk-superseded-a-recovery.md)
- [B860: an ingest on full disks outlasted its timeout by sending its cells again](bugs/b860-cells-resent-to-full-disks.md)
- [B861: all the tests' clients together got as much processor time as one node](bugs/b861-workers-share-one-session.md)
- [B862: the training run did not always wait for the clients' cache](bugs/b862-clients-cache-cut-short.md)
- [B870: a loaded export lost its height once another file had its path](bugs/b870-export-whose-path-is-taken.md)
- [B871: an export with a corrected cell was refused as a join](bugs/b871-corrected-export.md)
- [B872: a count for each step was held as a member](bugs/b872-count-of-each-step.md)
- [B873: a dataset that 0.2.0 made from one level of an export refused its next steps](bugs/b873-picked-level-of-0-2.md)
- [B874: a saved count could not be refreshed by its own job](bugs/b874-refresh-by-own-job.md)
- [B893: a voter whose disk had filled was held to entries that its log lacked](bugs/b893-acknowledged-past-a-failed-log.md)
- [B904 and B907: longitudes past 180, and rings round a pole](bugs/b904-b907-longitudes.md)
- [An attempt to break the fixes of B915 and B893](bugs/b915-b893-attempt.md)
- [B915 and B893: an independent attempt to break the fixes](bugs/b915-b893-second-attempt.md)
- [B915: a leader counted a copy that it lacked](bugs/b915-leader-counted-a-copy-it-lacked.md)
- [An attempt to break the fixes of B916 and B917](bugs/b916-b917-attempt.md)
- [B916 (K15): a rebuilt first node founded a second catalog](bugs/b916-founding-once.md)
- [B917: a federation that had grown called itself safe, and lost an ingest with one site](bugs/b917-grown-federation.md)
- [B95: rebooted voters waited for a name that could never answer](bugs/b95-unused-name-awaited.md)
- [B96: a restored machine that led alone stopped the nodes with the true history](bugs/b96-fork-stops-sound-nodes.md)
- [Bounds in space, and the day that noleap lacks](bugs/bounds-and-noleap.md)
- [A busy piece index was taken for a failed one](bugs/busy-index-taken-for-failed.md)
- [Four corners in which the catalog needed an operator](bugs/catalog-corners.md)
- [A check of the redesigns](bugs/check-of-the-redesigns.md)
- [The console hid long tiles, and drew a table of cells as a line](bugs/console-long-tiles-and-cells.md)
- [The console's pointer on a skewed grid, and the cell at a pole](bugs/console-pointer-and-pole.md)
- [A deaf site held up elections](bugs/deaf-voters.md)
- [What used up a drain's two seconds](bugs/drain-timeout.md)
- [A failed transfer of the lead stopped all writes](bugs/failed-transfer-stops-writes.md)
- [The changes and fixes up to `517434b7`, with their bug numbers](bugs/fixes-by-number.md)
- [Sound NetCDF-4 files that were called damaged](bugs/hdf5-attributes.md)
- [K15: a restored first node that is resumed with an equally old folder](bugs/k15-no-fix-is-possible.md)
- [K9: a failed first save left a dataset that answered with no cells](bugs/k9-failed-first-save.md)
- [A late duplicate undid a change of seats](bugs/late-duplicate-undoes-seats.md)
- [Leads on recovery that led to no fix](bugs/leads-on-recovery.md)
- [An attempt to break long tiles](bugs/long-tiles-attempt.md)
- [Marks, repeats and the edges of maps](bugs/marks-repeats-and-map-edges.md)
- [Values, units and positions that were misread](bugs/meanings.md)
- [Old versions forgot the job that saved them](bugs/old-versions-forgot-their-saves.md)
- [An attempt to get two answers from one full name](bugs/one-name-one-answer.md)
- [An independent attempt on the stored readings](bugs/ordinary-files-attempt.md)
- [Overruled seats of a notice stopped a voter from starting](bugs/overruled-seats-of-a-notice.md)
- [A small ingest stream held more than it had reserved](bugs/padded-slabs-kept.md)
- [A node was sent the same pages twice](bugs/pages-sent-twice.md)
- [The reference failed when two threads parsed at once](bugs/parser-in-two-threads.md)
- [Paths that were meant for a shell became folders](bugs/paths-meant-for-a-shell.md)
- [A node that went mute](bugs/pinned-carriers.md)
- [A replaced seat that still lagged](bugs/replaced-seats.md)
- [S1: the link emulator ran out of memory](bugs/s1-emulator-out-of-memory.md)
- [S10: an innocent job was refused for good](bugs/s10-innocent-job-refused.md)
- [S10: a vote on a disk that had just filled cost the seat](bugs/s10-vote-on-a-full-disk.md)
- [S11: three things that were seen once or twice](bugs/s11-unexplained.md)
- [S2: full disks were blamed on the voters](bugs/s2-full-disks-blamed-on-voters.md)
- [S3: jobs used up one voter's reserve](bugs/s3-jobs-use-up-a-reserve.md)
- [S5: the remedy for two granules of one name lost the first](bugs/s5-granules-of-one-name.md)
- [S6: four small faults of the commands](bugs/s6-small-faults.md)
- [S7: a log appender ended, and its leader then ignored that voter's term](bugs/s7-appender-ended.md)
- [S8: the pieces that nodes made were not verified](bugs/s8-pieces-not-verified.md)
- [S9: oversized pieces stayed unavailable](bugs/s9-oversized-pieces.md)
- [A saved surface variable gained the others' levels](bugs/saved-variable-gained-levels.md)
- [A second reading of backups, restores, summaries and bulk ingests](bugs/second-reading.md)
- [Two lapses of determinism in the simulation](bugs/simulation-determinism.md)
- [The watchdog adds carriers slowly](bugs/slow-carriers.md)
- [Slow starts and slow lanes (K2, K5, K14)](bugs/slow-starts-and-slow-lanes.md)
- [Voters with slow disks elected no leader](bugs/slow-votes.md)
- [The test of rot in a backup's pieces failed now and then](bugs/spare-copies-race.md)
- [An attempt to read a stale or partial snapshot](bugs/stale-snapshot-attempt.md)
- [A crowded machine cut the training run short](bugs/training-run-cut-short.md)
