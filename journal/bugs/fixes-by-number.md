# The changes and fixes up to `517434b7`, with their bug numbers

## Added
- A streaming ingest call: a client sends plain cells, and a node cuts, replicates and commits them.
- `TRIXEL_OPERATOR_TOKEN`, which changes by `member`, `retention`, `split`, `splitting`, `compaction` and `dataset drop` now need. Before, any user could erase old versions, remove nodes or use up the splits (B28, B29).
- `trixel recover`, which founds the catalog again after most of its seats were lost. Before, that was the end of the federation (B3).
- `dataset alter --cancel`, and a refusal of halos that would cost too much unless `--force` is given.
- `status` says whether each node scans with the Vector API.
- `TRIXEL_LOG_FILE`, a node's log with rotation.
- `./trixel test fast` and `./trixel test coverage`.

## Changed
- Moves and splits that wait for a full disk are cancelled after 45 s instead of two minutes, so that a drain goes round it sooner (B18).
- Clients no longer cut their own pieces: every ingest is streamed to a node, and `TRIXEL_LOADER_TOKEN` is ignored. Its holder could make one version read differently from node to node,
  leave out halos or double cells (B26). [Bulk loads are slower](../bugs/b26-loader-answers-by-node.md).
- The repository has five folders, and code, messages and logs use the words of the glossary. Java packages and classes, and the calls between nodes,
  [were renamed](../decisions/renames.md), so all nodes of a federation must be upgraded together. Commands, their options and the clients' calls are unchanged.
- Memory, connections and the cost of a log entry are bounded. Beyond the limits, requests wait or fail with `OVERLOADED` or `LIMIT_EXCEEDED`.
- The catalog's format is 6, and the certificate authority's key is RSA. Older federations must be configured and loaded anew.
- A node closes its data folder to other users of the machine.

## Fixed
- A variable got the file's declared positions beside its own `lat_fov`, or in place of listed ones that were absent; `--packing usual` admitted `°W`; and unwritten HDF5 text ignored its fill value (B136).
- `delete --granule` said "Deleted" for an empty name, or one that the shell's locale had garbled. Such arguments are refused (B127).
- `member drain` could fail as stuck with all nodes up, if the node that was to take the seat had just had a new disk, or the drain ended at the timeout (B123).
- A command whose every try was reset after some seconds ignored its `--timeout`, and sent the same bytes for ever (B116).
- `split` and `dataset alter` failed if their node was cut off midway, instead of going on at another site (B115). So did an ingest that was cut off a second time (B83).
- The estimate of bytes between sites includes the lists of a grid's steps in a `trixel` join (B39).
- `cluster start-node` waited 90 s in vain for a node whose site is cut off, be it only from the leader's (B117).
- A `trixel` join that fits the limit between sites could be refused, if its grid's steps were spread unevenly in time (B142).
- `dataset alter` counted failed nodes as progress, so that a second try could time out too soon (B143).
- A node that had lagged, and then lost its seat or its leader, could not write for as long as the catalog was busy. Its requests timed out, and its drain did not end (B122).
- A node without a seat could not write while it followed a node that knew no leader, for as long as the catalog was busy (B130).
- A join failed if it needed over 32 MiB of halo from one uncut piece (S9).
- A restored machine that had led alone for long stopped the nodes with the true history as they started, and went on itself (B96). Now they elect a leader, which stops it.
- Two recoveries from one backup gave the same versions to different ingests (B85). Versions after a recovery now come from the clock, and have 15 digits.
  A node with older code stops when it joins such a catalog, instead of numbering versions in its own way (B109).
- A restored machine with the only seat, as after a `recover`, could lead with its old state and lose acknowledged ingests (B74). It now waits for the other members.
- The estimate of a job's bytes between sites includes a quantile's passes, larger states and halved chunks, so too large a job is refused before it starts (B39).
- The link emulator no longer runs out of memory under 60 nodes, and `cluster` commands say if it has ended (S1).
- With four sites or more, a coarse `trixel` join of a grid and a dense swath gives its answer again. One that would need single cells is refused at once, with the remedy, instead of timing out (B39).
- A node that had copied a false state from a removed node kept it, and served it, even after it had learnt of the removal (B30). It now stops, and asks for an empty folder.
- A voter that rebooted just after it had stood for election could wait for as long as any other was down (B72).
- `recover` could make the catalog unreadable for good if a new node had a lost one's address, and always failed if two listed nodes had one address (B71).
- A frozen candidate could be elected by the vote of a voter that had been restored since (B1). An election now takes one more round trip.
- A `recover` that was paused, and went on after another or after later writes, could stop every node (B70). A refused `member remove` could keep the only survivor from recovering (B69).
- A long ingest fails over when its coordinator's site is cut off (B83), and so does a job that lacks cells there (B84).
- A file is refused if a bare number in it, or a date in a timeless one, differs from the first file's; if its integers contradict the extremes that it states;
  or if its history says that one date was selected (B20 to B23). `--ignore-levels`, `--timeless` or `--packing usual` lets it in.
- A file is refused if it has a variable in another group than the first file had, the root included (B59); `--ignore-levels` lets it in, as groups that are named for a time or an orbit now need.
  So is one whose positions have unknown units (B102); `--packing usual` lets it in. Members and labels in HDF5 text of a named type are compared (B103).
- GRIB2: parameters of inland water are named `inland_...`, climatologies and increments say so in their names, layers must end where the first file's did (B104), and fine Gaussian grids have their exact latitudes (B105).
- A variable is no longer given another's lead time, time or positions (B106). In doubt it is refused until `--time`, or `--latitude` and `--longitude`, decide.
- Running totals are refused if their bounds are on the forecast's lead times, too (B107), also beside a valid time (B134, B144).
- A variable that lists a forecast's start, offsets or positions of its own is refused until an option chooses, where it got another's valid time, offsets or positions (B133).
- GRIB2 that names a calendar of 360 or 365 days is refused. It was dated as Gregorian (B135).
- More files are read rightly or refused: one that is rewritten during its ingest (B46), HDF5 variables of named types (B19), namesakes in groups (B59), GRIB2 fields with inner statistics or odd levels (B60),
  and odd calendars, epochs and positions (B61). An entry called `region_name_length` no longer breaks a NetCDF result (B62).
- `member join` commands that run at once no longer give their nodes one name (B54).
- A grid with many levels is no longer refused because one row, with its halo copies, outgrows a batch (B26).
- A node that a removed node had misled could pass on a false catalog, and stop the others (B30).
- A frozen leader could commit an ingest on the word of a voter that had been restored since (B1).
- A first voter that never got an entry helps to elect. Wiped initial voters with an old `node.yaml` are found by later nodes. `recover` gives no seat to a node that was just removed.
- A passing error that ends one of Ratis's threads, such as a disk that is full for a moment during an election, no longer leaves the catalog without a leader (B55) or without a voter (S7).
- A voter that failed to write a new term no longer starts again with an earlier one, in which a deposed leader could have replaced its entries.
- A GRIB2 interval whose dates disagree is refused (B51), as is `delete --granule` with a path (B53). On Linux a Zarr result replaces the earlier one in one step (B52).
- A job that only ran beside a poison job can be fetched again (S10).
- Certificates no longer expire. An older one that is out of date is named as the cause, and can be renewed (B35).
- A node whose disk hangs or gives errors takes itself out until that has passed, and `status` shows it (`disk_fault`). One such disk used to stop the catalog, or go unnoticed (B11, B13, B16).
- Ingests, repair and other maintenance give up on a call that makes no progress, and use another node. They used to wait for ever, whatever `--timeout` said (B14, B15).
- `max_cross_site_bytes` holds for a submitted job, and across failovers and coordinators. A job that has used it up can still be fetched at a site whose nodes are up (B38).
- A coarse `trixel` join, or a fine map over a long time, moves to a whole site when its own lacks a holder. It used to send single cells across, as `partial` (B39).
- A job's byte counters include the replies of cancelled calls, and the bytes of nodes that died (B40).
- A widening that does not fit fails with `DISK_FULL` and gives its room back, and can be cancelled on full disks (B17). A disk that was full already does not stop one. Commands name full disks as the cause (S2).
- A nearly full disk no longer stalls a drain (B18). Long jobs cannot use up one voter's reserve (S3), and a vote on a full disk does not cost the seat (S10).
- A leaf or a halo stays readable if its piece grows too large to store (S9).
- `--timeout` covers every wait of a job, through failovers too. Jobs that lack a tile, would run for days or are not being read give their merge memory to others (B36, B37).
- A small ingest stream with padded or oversized slabs held several times the memory that it had reserved.
- A node reads back every piece that it makes, for an ingest, a compaction, a split or a wider halo, before anything is committed or released in its favour (S8).
- Four ways to misread a file: a Zarr store that is moved meanwhile, a constant GRIB2 field in complex packing, scaled and sinusoidal grid mappings, and missing values listed in text (B46 to B49).
- A hundred tracks that each span decades made their dataset unreadable (B41).
- A job no longer needs a lost piece of which it can see no cell, so lost cells can be ingested again (B42).
- A node no longer changes a data folder that it then refuses, so the release that wrote it can still start (B50).
- A compaction, a handoff, a move, a split or a removal no longer releases copies on the word of a node that has died meanwhile (B63).
- A `member drain`, `resume` or `weight` that was held up no longer undoes a newer one (B64). Nor does a setting of `compaction` or `splitting` (B108).
- A job's counters include the bytes that other sites sent to a merger which then died (B65).
- A small ingest of several files no longer waits for other ingests (B66).
- An ingest no longer counts the copies on nodes that died before its commit (B43), nor rests on the few seats that a recovery may leave (B44). A promised loss could destroy it.
- `recover` waits for every silent node that is not named as lost, and not only for those that the survivors take for voters (B45).
- `dataset create` says which variables it leaves out, and why. A date in a file's name or title, a time zone in an attribute and a packing in a comment are no longer overlooked.
- A busy leader that could send but not hear went on leading, and stalled the other sites (B9).
- Three more ways to exhaust a node's heap: long keys in regions, unknown fields in an ingest stream, and a join `within: bounds` over many separate steps.
- A piece that cannot be read counts as missing, and stays until a good copy is stored. It used to be deleted, or to count as a copy if its file could not be opened.
- A job with a YAML tag (`where: ! x`), an anchor or an empty value is refused. Those used to be dropped.
- A disk that filled during a Zarr result could replace the earlier result with a corrupt one.
- A removed node's certificate could write to the catalog, or delete its logs, through the Raft port; and any node's could speak as any seat (B30).
- A removed node could stop or mislead a node that had lost its disk, and finish calls that it had opened before its removal (B30).
- `TRIXEL_LOG=debug` logged the tokens (B34). `configure` wrote them to files of mode 0644, and commands printed other users' terminal escapes.
- HDF5 chunks with bitshuffle or LZF, and unfiltered edge chunks, could be stored as garbage. Ingest such files again (B19).
- Records that were never written are missing, not 0. A valid range is never wrapped round into the stored type. A variable with anything that may be a packing,
  other than the one used, is refused until `--packing` says which is meant (B20).
- Filtered strings, gaps in HDF5's chunk indices, Blosc with Snappy and empty GRIB2 fields are read, not called damaged (B27).
- Drains and joins could pile the catalog's seats on one site, so that the loss that `status` promised to survive ended the catalog (B4, B8). A growing federation now adds its seats in one step, once all their nodes are up.
- The catalog could be left unable to elect a leader, for good, if a voter had missed a change of seats (B5) or a new voter crashed during one (B6). A leader that was elected during one could have had a rival.
- A disk or machine that was restored from a backup could vote, lose an acknowledged ingest and fork the catalog (B1, B2). It now waits, and `status` says for whom.
  So may a machine that has rebooted.
- A node refuses another node's disk, which used to void a seat (B7).
- Files that were silently misread are now read rightly or refused: a float `valid_range` on packed integers, per-scanline times, files dated only in their attributes,
  and different ensemble members, levels or lengths of accumulation in one series.
- A file with a date under any name no longer passes as timeless (B21), and one with two times that disagree is refused until `--time` chooses (B22). `ingest` takes the
  options that say how to read a file, and `--time attributes` is new. A `noleap` forecast skips 29 February.
- Levels in auxiliary coordinates, unlisted scalars and attributes must be the same in every file, unless the dataset was created with `--ignore-levels` (B23).
- Two granules with one base name are no longer advised to replace each other (S5).
- An ingest that its client had given up on could overwrite a newer one.
- `status` said that a site and two nodes could be lost whatever had become of the seats, and called wiped nodes voters (B3, S4). `survives` now says what holds at that moment, and `promised` what it said before.
- A voter that could not start on a full disk did not log why.
- One job, commit or flood of requests could stop every node.
