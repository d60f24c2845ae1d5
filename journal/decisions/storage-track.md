# Real storage machines: where to start from

**Several disks a node, racks and a repair rate that changes while running are built, but are not in the product.** The whole suite has not run on them.
To bring them back, with their pages in the manual and the journal, run `git revert 724260e9`.

An independent check found three faults in each of the first two, and all six are fixed. The worst took a disk from before a wipe for an absent one, and so counted lost pieces.

## Before they are merged

1. Compile with Maven. Only the changed files were compiled together.
2. Run `growth/test_racks.py` and the two new rows of `test_unfinished_upgrade.py`, which have never run. Run the several-disks case of `test_failed_calls.py`, which has never finished.
3. Run the whole suite. The new tests add about 330 processor seconds or more.
4. Decide on two open faults. A rare race over a mapped page lets a hung disk stall its whole node. Healing overloads the last node of a rack.
5. Racks and the rate are behind catalog format 9. Once a release has that format, a node of that release would not know them, so they need a gate of their own.

Nothing was timed, and no real mount or folder of 0.3.0 was tried.

## Not begun

- Cheaper moving of bytes, for refills and loads.
- Upkeep that costs only what changed.
- One place that says where a piece belongs, and whether it is safe.
