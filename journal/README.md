# The journal

One page for each key decision: the problem and how we knew, the options with their numbers, the choice, and our wrong guesses. Pages are history. They keep the figures, names and
paths of their time, so read them with [the table of old and new names](renames.md). [The documents](../docs/architecture.md) say how things are now.

## Placement and durability

| page | question |
|---|---|
| [tiles](tiles.md) | How large should a tile be? |
| [copy-rule](copy-rule.md) | Where do copies go, and how many must exist before an acknowledgement? |
| [halos](halos.md) | Are halos stored, or exchanged for each job? |
| [halo-limits](halo-limits.md) | What stops a mistyped halo, and how is a widening cancelled? |
| [long-bounds](long-bounds.md) | Where is a monthly step kept? |
| [sweeping](sweeping.md) | When may a piece leave a disk, and what does a full disk do? |
| [encodings](encodings.md) | How are values encoded? |

## The catalog

| page | question |
|---|---|
| [catalog](catalog.md) | Why Ratis for the order, and a replica of our own for the state? |
| [catalog-size](catalog-size.md) | Does it hold 3 million ingests? |
| [founding](founding.md) | What keeps wiped nodes from bootstrapping a second federation? |
| [deaf-voters](deaf-voters.md) | Why did a site that could not hear hold up elections? |
| [replaced-seats](replaced-seats.md) | Why did a replaced voter still lag? |
| [ratis-log](ratis-log.md) | Which faults of Ratis's log do we work round? |
| [starved-catalog](starved-catalog.md) | How does it keep working when its voters are short of processor time? |
| [drain-timeout](drain-timeout.md) | What used up a drain's timeout? |
| [pinned-carriers](pinned-carriers.md) | Why did a node go mute just after its start? |

## Ingest and files

| page | question |
|---|---|
| [streaming-ingest](streaming-ingest.md) | Who cuts an ingest: the client or a node? |
| [verifying-loaders](verifying-loaders.md) | What can a node verify of a bulk loader's pieces? |
| [late-writes](late-writes.md) | How is an abandoned write kept from overwriting a newer one? |
| [ingest-speed](ingest-speed.md) | How fast is a grid ingested? |
| [readers](readers.md) | Which libraries read the files? |
| [meanings](meanings.md) | Which values, units and positions were misread? |
| [times-of-observation](times-of-observation.md) | When were a file's cells observed? |
| [hdf5-attributes](hdf5-attributes.md) | Why were sound NetCDF-4 files called damaged? |
| [result-files](result-files.md) | How is a result larger than the heap written? |

## Jobs

| page | question |
|---|---|
| [executor](executor.md) | Why is the executor ours, and why does it pull? |
| [exact-sums](exact-sums.md) | How are sums the same in any order? |
| [quantiles](quantiles.md) | How are exact quantiles found without moving values? |
| [nearest](nearest.md) | How are partners found by distance? |
| [scheduling](scheduling.md) | How do small jobs overtake large ones? |
| [link-priority](link-priority.md) | Who gets a full link? |

## Speed

| page | question |
|---|---|
| [scanning](scanning.md), [scan-speed](scan-speed.md), [sparse-scan](sparse-scan.md) | The main job's scan, in three rounds. |
| [dense-scan](dense-scan.md) | How is a dense field scanned? |
| [swath-speed](swath-speed.md) | How did swath jobs become cheaper? |
| [job-path](job-path.md) | Where does a job's time go outside the scan? |
| [mix](mix.md), [mix-regression](mix-regression.md) | The mixed workload's tail latency, and whether the limits on memory slowed it. |
| [peers](peers.md) | How fast can xarray, Dask, DuckDB and Spark be made? |
| [launcher](launcher.md), [short-commands](short-commands.md) | What does a command cost to start? |
| [node-start](node-start.md), [node-warm-up](node-warm-up.md) | What does a node cost to start, and to warm up? |
| [vector-module](vector-module.md) | How is the Vector API loaded? |

## Growth

| page | question |
|---|---|
| [reshaping](reshaping.md) | How does the tile map change under running jobs and ingests? |
| [hot-tiles](hot-tiles.md) | Which tiles are split, and how? |
| [cutting-down](cutting-down.md) | How is a piece cut down to a split tile's leaves? |
| [rebalancing](rebalancing.md) | How do nodes come and go while little data moves? |
| [compaction](compaction.md) | What becomes of thousands of small ingests? |
| [collection](collection.md) | When is replaced or dropped data removed? |

## Limits on what a client can cause

| page | question |
|---|---|
| [admission-control](admission-control.md) | What bounds requests and connections? |
| [amplification](amplification.md) | What about small requests that stored data makes large? |
| [entry-limits](entry-limits.md) | What bounds one log entry? |
| [job-memory](job-memory.md), [memory-preemption](memory-preemption.md) | How is a job's memory accounted for, and taken back? |
| [cutting-memory](cutting-memory.md) | The same, for splitting and compaction. |
| [parent-budget](parent-budget.md) | What bounds the sum of all memory pools? |
| [poison-jobs](poison-jobs.md) | What stops a job that kills nodes anyway? |
| [stored-state](stored-state.md) | What can stored data cost a node later? |

## Testing, and the project itself

| page | question |
|---|---|
| [reference](reference.md) | How are answers checked? |
| [promises](promises.md) | What was promised at `1cf62f64`? A frozen list, to which the checks under faults refer by number. |
| [promise-checks](promise-checks.md) | What does that list lack, and what did each independent check of it find? |
| [chaos](chaos.md) | How are the promises checked under faults? |
| [simulation](simulation.md), [simulation-determinism](simulation-determinism.md) | How does the real code run in virtual time, and why did it twice not repeat? |
| [local-cluster](local-cluster.md) | How does a federation run on one machine? |
| [real-machines](real-machines.md) | What did faults on real machines show? |
| [strictness-of-fault-tests](strictness-of-fault-tests.md) | Are the fault tests that were changed as strict as they were? |
| [suite-time](suite-time.md) | How does the suite fit in 25 minutes? |
| [small-machines](small-machines.md), [critical-path](critical-path.md) | Does it pass on four cores, and what does the chaos test wait for there? |
| [renames](renames.md) | How was the code reshaped, and what were things called before? |

## Bugs

One page for each bug: how it showed, what caused it, how it was fixed and which test shows it. Those still open are in [the README](../README.md#known-issues).

| page | bug |
|---|---|
| [b01-restored-disk-votes](b01-restored-disk-votes.md) | A restored disk voted, and an acknowledged ingest was lost. |
| [b01a-frozen-leader](b01a-frozen-leader.md) | A frozen leader or candidate could count an acknowledgement or a vote that a restored voter had forgotten. |
| [b02-restored-first-node](b02-restored-first-node.md) | A restored first node led a catalog of its own. |
| [b03-lost-majority](b03-lost-majority.md) | With one machine lost earlier, the promised loss ended the catalog, and `status` did not warn of it. |
| [b03a-long-poll-across-a-recovery](b03a-long-poll-across-a-recovery.md) | A returning voter stopped for good after a recovery. |
| [b04-drain-piles-seats](b04-drain-piles-seats.md) | Two drains left one site with too many seats. |
| [b05-new-seat-cannot-be-elected](b05-new-seat-cannot-be-elected.md) | A voter that had missed a change of seats refused the only candidate. |
| [b06-new-voter-crash](b06-new-voter-crash.md) | One crash of a new voter ended the catalog. |
| [b07-swapped-disks](b07-swapped-disks.md) | Two nodes with each other's disks voided a seat. |
| [b08-join-during-drain](b08-join-during-drain.md) | A join during a drain made the seat plan weaker. |
| [b09-deaf-leader](b09-deaf-leader.md) | A busy leader that could send but not hear went on leading. |
| [b10-read-errors-erased-pieces](b10-read-errors-erased-pieces.md) | A passing read error erased intact pieces. |
| [b11-dead-disk-unnoticed](b11-dead-disk-unnoticed.md) | `status` said `fully_replicated` over a disk that gave only errors. |
| [b12-unreadable-copy-counted](b12-unreadable-copy-counted.md) | A copy that could not be opened still counted. |
| [b13-hung-leader-disk](b13-hung-leader-disk.md) | A leader whose disk hung went on leading. |
| [b14-hung-disk-stops-ingests](b14-hung-disk-stops-ingests.md) | One hung disk stopped all ingests, whatever their timeout. |
| [b15-hung-source-stops-repair](b15-hung-source-stops-repair.md) | One source whose reads hung stopped repair. |
| [b16-write-errors-outlast-their-cause](b16-write-errors-outlast-their-cause.md) | After passing write errors, the catalog stayed down. |
| [b17-widening-fills-disks](b17-widening-fills-disks.md) | A widening that did not fit filled the disks, succeeded, and could not be cancelled. |
| [b18-nearly-full-disk-stalls-drain](b18-nearly-full-disk-stalls-drain.md) | A nearly full disk stalled a drain. |
| [s1-emulator-out-of-memory](s1-emulator-out-of-memory.md) | S1: the link emulator ran out of memory under 60 nodes. |
| [s2-full-disks-blamed-on-voters](s2-full-disks-blamed-on-voters.md) | S2: on full disks, commands blamed dead voters. |
| [s3-jobs-use-up-a-reserve](s3-jobs-use-up-a-reserve.md) | S3: long jobs used up one voter's reserve. |
| [s9-oversized-pieces](s9-oversized-pieces.md) | S9: a leaf or a halo was unavailable if its piece grew too large. |
| [s10-innocent-job-refused](s10-innocent-job-refused.md) | S10: a job that had run beside a poison job was refused for good. |
| [s10-vote-on-a-full-disk](s10-vote-on-a-full-disk.md) | S10: a vote on a disk that had just filled cost the seat. |
| [s11-unexplained](s11-unexplained.md) | S11: what is known of a stalled catalog, a slow repair and an uncounted megabyte. |
| [b19-hdf5-chunks-garbled](b19-hdf5-chunks-garbled.md) | Chunks with bitshuffle or LZF, or unfiltered edge chunks, were stored as garbage. |
| [b20-values-misread](b20-values-misread.md) | Unwritten records became zeros, packings were half applied, and a valid range hid every byte. |
| [b21-dated-file-timeless](b21-dated-file-timeless.md) | B21: a dated file passed as timeless |
| [b22-wrong-time-chosen](b22-wrong-time-chosen.md) | B22: of two times, the wrong one was taken |
| [b23-levels-mixed](b23-levels-mixed.md) | B23: files with other levels were mixed into one series |
| [b24-job-text-dropped](b24-job-text-dropped.md) | A negation, and other parts of a job, were dropped. |
| [b25-zarr-result-cut-short](b25-zarr-result-cut-short.md) | A Zarr result was published cut short. |
| [b26-loader-answers-by-node](b26-loader-answers-by-node.md) | A bulk loader could give one version two answers, leave out halos or double cells. |
| [b27-sound-files-refused](b27-sound-files-refused.md) | Sound HDF5 and GRIB2 files were called damaged. |
| [b28-any-user-erases-history](b28-any-user-erases-history.md) | Any user could erase old versions, drop datasets and remove nodes. |
| [b29-any-user-uses-up-splits](b29-any-user-uses-up-splits.md) | Any user could use up all splits, for good. |
| [b30-removed-node-keeps-raft](b30-removed-node-keeps-raft.md) | A removed node's certificate could write to the catalog, or delete its logs. |
| [b30a-false-catalog-spread](b30a-false-catalog-spread.md) | A node that a removed one had misled passed the lie on, and stopped the others. |
| [b30b-attempts-on-the-rest](b30b-attempts-on-the-rest.md) | Why a second node's word, a record of senders, the names of a log's feeders and a majority do not stop a removed node's key. |
| [catalog-corners](catalog-corners.md) | An empty log's vote was ignored, a wiped founder was not found, and a removed node got a seat. |
| [b31-keys-of-jobs-kept](b31-keys-of-jobs-kept.md) | The keys of every job's regions were kept. |
| [b32-unknown-fields-kept](b32-unknown-fields-kept.md) | An ingest stream kept its unknown fields. |
| [padded-slabs-kept](padded-slabs-kept.md) | A small ingest stream held more than it had reserved. |
| [b33-totals-held-at-once](b33-totals-held-at-once.md) | A join within bounds held thousands of totals at once. |
| [b34-debug-log-has-tokens](b34-debug-log-has-tokens.md) | Tokens reached debug logs and readable files; other users' escapes reached the terminal. |
| [b38-limit-between-sites](b38-limit-between-sites.md) | A submitted job that failed over ignored the limit on bytes between sites. |
| [b39-single-cells-crossed](b39-single-cells-crossed.md) | Summaries and partials that were single cells crossed between sites. |
| [b40-counters-missed-cancelled-calls](b40-counters-missed-cancelled-calls.md) | The byte counters left out cancelled calls. |
| [b36-merge-memory-no-timeout](b36-merge-memory-no-timeout.md) | A job that waited for merge memory neither ended nor timed out. |
| [b37-result-overruns-timeout](b37-result-overruns-timeout.md) | Frozen nodes stretched a job's timeout. |
| [b35-certificates-expire](b35-certificates-expire.md) | Certificates ended after ten years, and nothing said so. |
| [b41-long-tracks-unreadable](b41-long-tracks-unreadable.md) | Long tracks made a dataset unreadable. |
| [b42-replaced-cells-still-needed](b42-replaced-cells-still-needed.md) | A job needed a lost piece of which it could see no cell. |
| [b46-zarr-store-moved](b46-zarr-store-moved.md) | A Zarr store that was moved during its ingest was stored as missing. |
| [b47-constant-grib-field](b47-constant-grib-field.md) | A constant GRIB2 field was read a hundred times too small. |
| [b48-grid-mappings](b48-grid-mappings.md) | A grid mapping's scale was ignored, and a sinusoidal one dropped cells. |
| [b49-marks-in-text](b49-marks-in-text.md) | Missing values that were listed in text counted as values. |
| [b43-receipts-of-dead-nodes](b43-receipts-of-dead-nodes.md) | An ingest was acknowledged on the receipts of dead nodes. |
| [b44-too-few-seats-after-a-recovery](b44-too-few-seats-after-a-recovery.md) | After a recovery, a site and two nodes could be a quorum. |
| [b45-recovery-overlooks-a-voter](b45-recovery-overlooks-a-voter.md) | A recovery went ahead without a voter that it did not know of. |
| [b50-refused-upgrade](b50-refused-upgrade.md) | An upgrade that was refused had already changed the folder. |
| [b51-grib-interval-with-two-dates](b51-grib-interval-with-two-dates.md) | A GRIB2 interval with two dates took one in silence. |
| [b52-zarr-result-absent](b52-zarr-result-absent.md) | A kill between two renames left no Zarr result. |
| [b53-granule-deleted-by-path](b53-granule-deleted-by-path.md) | A granule that was named by its path was said to be deleted. |
| [b127-garbled-argument](b127-garbled-argument.md) | A granule whose name the locale had garbled was said to be deleted. |
| [b54-joins-at-once](b54-joins-at-once.md) | Nodes that joined at once got one name. |
| [b55-ended-threads-of-ratis](b55-ended-threads-of-ratis.md) | A voter looked alive after one of Ratis's threads had ended. |
| [b56-term-not-written](b56-term-not-written.md) | A voter that could not write its term started again with an earlier one. |
| [b57-ratis-never-stopped](b57-ratis-never-stopped.md) | A voter never voted again if its disk filled just as Ratis was stopping. |
| [b58-store-left-closed](b58-store-left-closed.md) | A node's catalog stayed closed if its disk filled while it was being opened again. |
| [b63-release-on-dead-nodes-word](b63-release-on-dead-nodes-word.md) | Copies were released on the word of nodes that had died since. |
| [b69-refused-removal-stops-recovery](b69-refused-removal-stops-recovery.md) | A removal that would be refused kept the only survivor from recovering the catalog. |
| [b70-paused-recovery](b70-paused-recovery.md) | A recovery that was paused went on with what was no longer true. |
| [b71-one-address-two-names](b71-one-address-two-names.md) | A recovery took a new node's answer for that of the lost node whose address it had. |
| [b72-rebooted-voter-ahead-of-its-leader](b72-rebooted-voter-ahead-of-its-leader.md) | A rebooted voter waited for a leader of a term that only it had. |
| [b73-another-release-joins](b73-another-release-joins.md) | A node of another release could join with an empty disk. |
| [b79-witnesses-not-synced](b79-witnesses-not-synced.md) | A witness could forget an entry in a loss of power. |
| [b83-long-ingest-cut-off](b83-long-ingest-cut-off.md) | A long ingest did not fail over when its site was cut off. |
| [b84-result-at-a-cut-off-site](b84-result-at-a-cut-off-site.md) | `result` stayed at a cut-off site that lacked a tile. |
| [b115-split-and-alter-at-a-cut-off-site](b115-split-and-alter-at-a-cut-off-site.md) | `split` and `dataset alter` stayed at a node that was cut off. |
| [b116-slow-resets-never-timed-out](b116-slow-resets-never-timed-out.md) | A command whose every try was reset after some seconds never ended. |
| [b117-start-node-waited-in-vain](b117-start-node-waited-in-vain.md) | `cluster start-node` waited 90 s for a node that could not catch up. |
| [b74-restored-lone-voter](b74-restored-lone-voter.md) | A restored lone voter led, though a member without a seat had later ingests. |
| [b85-two-recoveries-one-backup](b85-two-recoveries-one-backup.md) | Two recoveries from one backup gave the same versions. |
| [b64-late-member-changes](b64-late-member-changes.md) | A late `member drain`, `resume` or `weight` undid a newer one. |
| [b108-late-settings](b108-late-settings.md) | A late `compaction` or `splitting` setting undid a newer one. |
| [b138-count-of-settings-behind](b138-count-of-settings-behind.md) | After an upgrade, one node acknowledged a setting that the others refused. |
| [b109-recovery-at-an-older-node](b109-recovery-at-an-older-node.md) | A node that missed an upgrade numbered versions in its own way after a recovery. |
| [b65-tally-missed-a-dead-merger](b65-tally-missed-a-dead-merger.md) | A job's counters missed what had crossed for a merger that died. |
| [b66-small-ingests-queued](b66-small-ingests-queued.md) | Small ingests of several files ran one at a time. |
| [b67-writes-waited-for-lost-nodes](b67-writes-waited-for-lost-nodes.md) | After a recovery, every write waited for the lost nodes. |
| [b68-resent-blocks-passed-the-limit](b68-resent-blocks-passed-the-limit.md) | Blocks that a merger sent again counted twice against the limit on a result. |
| [b59-namesake-in-another-group](b59-namesake-in-another-group.md) | A variable of the same name in another group was stored in its place. |
| [b60-grib-fields-of-one-name](b60-grib-fields-of-one-name.md) | GRIB2 fields of another statistic or level had the same name. |
| [b61-odd-calendars-and-positions](b61-odd-calendars-and-positions.md) | Odd calendars, epochs and positions were misread. |
| [b102-unknown-units-of-positions](b102-unknown-units-of-positions.md) | Positions in unknown units were taken for degrees north and east. |
| [b103-text-of-named-types](b103-text-of-named-types.md) | HDF5 text of a named type was passed over. |
| [b104-grib-namesakes](b104-grib-namesakes.md) | Lake ice replaced sea ice in GRIB2, and layers those that end elsewhere. |
| [b105-gaussian-latitudes](b105-gaussian-latitudes.md) | The outer rows of a fine Gaussian grid were misplaced. |
| [b106-coordinates-of-another-variable](b106-coordinates-of-another-variable.md) | A variable was given another's lead time, time or positions. |
| [b107-bounds-on-lead-times](b107-bounds-on-lead-times.md) | Running totals were taken if their bounds were on the lead times. |
| [b133-more-coordinates-of-others](b133-more-coordinates-of-others.md) | A variable still got another's valid time, offsets or positions. |
| [b134-more-bounds-on-lead-times](b134-more-bounds-on-lead-times.md) | Running totals passed beside a valid time, and sound dekads were refused. |
| [b145-quantile-outlasted-its-timeout](b145-quantile-outlasted-its-timeout.md) | A quantile that lacked a tile outlasted its timeout, once. |
| [b144-method-over-lead-times](b144-method-over-lead-times.md) | A method over lead times hid running totals. |
| [b135-grib-calendars](b135-grib-calendars.md) | GRIB2 in a model's calendar was dated as Gregorian. |
| [b136-last-oddities-of-readers](b136-last-oddities-of-readers.md) | Positions of an odd name, absent or in `°W`, and unwritten text, were misread. |
| [b137-sums-without-bounds](b137-sums-without-bounds.md) | Open: running totals without any bounds pass for sums over each step. |
| [b62-entry-named-as-a-dimension](b62-entry-named-as-a-dimension.md) | An entry called `region_name_length` broke the names of regions. |
| [b95-unused-name-awaited](b95-unused-name-awaited.md) | Rebooted voters waited for a name that a repeated `member join` had left unused. |
| [b96-fork-stops-sound-nodes](b96-fork-stops-sound-nodes.md) | A restored machine that led alone stopped the nodes with the true history. |
| [b122-learner-lost-its-leader](b122-learner-lost-its-leader.md) | B122: a node could not write while the catalog was busy, and its drain never ended. |
| [b130-source-without-a-leader](b130-source-without-a-leader.md) | B130: nor could the nodes that followed it. |
| [b142-estimate-refused-a-job-that-fits](b142-estimate-refused-a-job-that-fits.md) | B142: a join's estimate took every bucket to have equally many steps. |
| [b143-failed-nodes-counted-as-progress](b143-failed-nodes-counted-as-progress.md) | B143: `dataset alter` counted failed nodes as progress. |
| [b123-drain-called-stuck](b123-drain-called-stuck.md) | B123: a drain was called stuck, since a new disk was blamed for its old one. |
| [s5-granules-of-one-name](s5-granules-of-one-name.md) | S5: the remedy for two granules of one name lost the first |
| [s6-small-faults](s6-small-faults.md) | Four small faults of the commands. |
| [s7-appender-ended](s7-appender-ended.md) | S7: a log appender ended, and its leader then ignored that voter's term. |
| [s8-pieces-not-verified](s8-pieces-not-verified.md) | The pieces that nodes made were committed, and their sources released, unverified. |
