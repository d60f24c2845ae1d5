# B1142: a swath's longitudes followed its first granule

**Found by** an independent check.

**How it showed.** Granules ran from 0 to 360, and the first lay at 10 to 14. `where(lon > 190)` then kept nothing of a later one at 200.

**Cause.** Only the sample set `first_longitude`, and one in the eastern half does not show how its product counts.

**Fix.** Each granule says whether its longitudes are negative or pass 180. The first that does gives the dataset its `first_longitude`, in the entry that commits or stages it, from format 11.
Earlier cells lay where both ways agree, so their labels stay. If files of both kinds are mixed, the first decides.

**Cost.** The command reads a granule's longitudes once more.

**Test.** `test_a_swath_takes_its_labels_from_the_first_granule_that_shows_them`, in `python/test_true_labels.py`.
