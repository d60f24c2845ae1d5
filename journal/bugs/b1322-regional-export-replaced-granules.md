# B1322: a swath's regional export replaced whole granules

**Found by** an independent check.

**How it showed.** Its northern export was ingested into a swath, which lost every cell outside that region. The southern export replaced the northern in a copy. Neither needed `--replace`.

**Cause.** An export may replace any unit of its dataset, and did not record that it had only a part.

**Fix.** The window is a fact of the file's description. A part replaces a granule unasked only if its window holds the stored cells' times, and its region is the world or the stored part's own. The node and the command's check of an archive both ask `CellWindow.holds`.

| option | verdict |
|---|---|
| Give each part a granule's name of its own | Parts would add up, but one that was ingested beside its whole granule would count cells twice, unseen. |
| Mark every export with `--time` as a part | A year's export could no longer mend its own dataset. |
| Have the node say which granules it cut | An earlier node would not, and the receiver knows the stored times anyway. |

Files that 0.4.0 exported have no window, and still pass as whole.

**Test.** `test_a_part_of_a_granule_replaces_no_other_cells`.
