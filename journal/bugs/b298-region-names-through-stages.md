# B298: selected regions were downloaded without their names

**How it showed.** Basins 3 and 2 stood in a file as regions 2 and 1.

**Found by** an independent check.

**Cause.** A stage's regions are only numbers, and a result that kept them had an ordinary axis of values.

**Fix.** The nodes follow `region` through the stages, and give that axis the features' names. Every client and format then writes `region_name`.

**Test.** `test_selected_regions_keep_their_names_in_every_file`, in `python/test_labels.py`.
