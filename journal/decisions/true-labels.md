# True labels in Python

## The problem

The catalog keeps rising microdegrees from -180, and numbers every further dimension. The client made labels of those, and xarray joins labels that are equal.
So each difference from a file's own labels dropped cells in silence: 90 of 1,210 were left on a float32 grid, 144 of 4,752 on a Gaussian one, and half of them against a saved map.
[An earlier decision](cells-on-demand.md#labels) foresaw this, and wrongly took it for a nuisance.

## What a dataset records

| option | why not, or why |
|---|---|
| Nothing, and only pair labels that nearly agree | xarray's functions, and results in memory, align without the client. `sel(lat=file.lat)` and `xr.where` would still fail. |
| New fields of the dataset's message | They would be cut until an upgrade is final, so datasets made meanwhile would lack them for good. |
| The dataset's attributes | `dataset show` and earlier clients would print thousands of numbers. |
| **Entries `coordinate:NAME` beside the variables' attributes** | Every release since format 7 keeps them, and none shows them. No format changes. |

An axis's labels are listed only if sorted microdegrees, in the recorded type, do not give them. A float32 grid of 0.1° then costs two words, and not 5,400 numbers in every description and on every node's heap.
Above 20,000 labels an axis is not listed, and relies on pairing.

A stage copies these entries from the grid that it lies on, so a save has them whichever client made it. The other way, to look up the source when the save is read, would change its labels once the source is dropped.
Python sends its array's own labels with a save, which go first. Inheriting alone was the first attempt, and undid a user's `assign_coords` or `sortby`.
The client uses a list only if it has every centre of the dataset, so a part of an axis works, and another axis falls back on microdegrees.

## Pairing

Earlier datasets have no such entries, and two files may round one grid differently. So before each step, later operands get the first one's labels where they mean the same.

| difference | what happens |
|---|---|
| A microdegree, or one last bit of a float32; half a millisecond; 360° | Paired. Equal labels go first, so a grid with both 0 and 360 keeps both. |
| Under 0.005° and a hundredth of a cell | Refused. It may be a grid that was printed with few digits, or another grid. |
| Units of one quantity | Converted |
| Other quantities, or other digests of release 0.3.0 | Refused |
| 0, 1, 2 in a dataset that does not say whether its file had them | Refused for two unequal selections of one length, where position and label give different answers |

A tolerance by cell size alone was dropped on paper: two rows picked far apart look like a coarse grid, and their neighbours would pair.
Units in attributes cannot be trusted alone, since xarray keeps them through `level / 100`. The dataset's own are therefore in the coordinate's encoding too, which arithmetic drops.

An index class of the client's own would have covered xarray's functions too, but xarray matches indexes by their class, so local arrays would no longer align with it. This was not built.
Those functions call each operand while they align, which is too late to change labels, so there the client refuses.

## Cost

A float32 axis gives float32 weights, as in xarray, and those no longer equal a job's `cos(lat)` bit for bit. That was first thought harmless, since they would become a table.
But a table has at most 900 values, so the weighted mean of a grid of 6,000 rows was refused. Above 64 values, those that are a field of the place but for float32's rounding are now that field, in float64.
