# B39: summaries and partials that were single cells crossed between sites

**How it showed.** At a site that lacked holders, a level-0 `trixel` join with a track sent 31 MB across as `partial`, for a result of one number. `explain` foresaw 5 bytes.
A suspicion of the same kind proved right: a map of 250,000 groups over 24 steps, one in each bucket, sent 9 MB of partials for a result of 2 MB. Each of their groups was one cell.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** A summary has an entry for each distinct time, and along a track each cell has its own. A partial is sent once it is 4 MB large, which for fine groups is after every tile.
Both were fetched from the nearest live holder, at whichever site.

**Fix.** The work moves. `OneSitePolicy` picks out the jobs with a coarse `trixel` join, and those whose groups span several buckets and have few cells in each. Their chunks are merged
from one site's holders alone: this site's, or else each other's in turn. Only the result crosses, and the estimate says so.

If no one site has all the tiles, the chunk is merged as before, since a replica exists. Even then a holder sends no summary to another site in which some time has fewer than 8 cells, unless the job says
`halo: exchange`; it then counts as halo. The tile is scanned instead at a site that has its whole trixel.

**Tests.** `faults/test_bytes_between_sites.py`: `test_work_moves_to_a_whole_site_rather_than_single_cells`. The simulation's `trixel` joins take these paths under faults.

**Cost.** A new field in `Merge` and `Scan`. Such a job that fails over sends its whole result across, where a few tiles' partials may have been less, and a chunk whose site loses a tile midway begins again.
It is not hedged or spread across sites, and a submitted one whose site lacks a tile is computed only when it is fetched. None of this was timed. A join with a track waits, and then fails,
if no site has all of one trixel and it does not say `halo: exchange`. Thin partials still cross if no site has all of a chunk, and the policy goes by the job's mean cells for a group.

**Still open.** An independent tester found that the failing join needs no fault: with more than three sites, none holds every tile. It worked before this fix, by sending cells (`known/test_four_sites.py`).
The error now names `halo: exchange`. To keep both promises, holders would have to reduce a track by the driving cells' times, and not by its own. That was not tried.

The estimate takes a partial for twice its result. It leaves out a quantile's passes, and the scans that are repeated when a chunk is halved (`known/test_estimates.py`).
A worst case would refuse jobs that fit, so it was left to the limit at the senders.
