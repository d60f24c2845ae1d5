# Bounds in space, and the day that noleap lacks

Two documented rules gave wrong numbers from ordinary files. Cells always ended midway between centres, so two polar caps gave values
to the tropics: 648 cells had a partner, for 288. And `noleap` dates were put on the standard calendar and then forgotten, so 1 mm a day made 366 mm.

## Bounds

- **What is stored.** A dataset keeps the file's bounds as offsets from their centres, and `AxisBounds` turns them into edges. Storing the edges was the other
  option. But then the command and the Python client would each need the rule, and an export could not write the file's own bounds back.
- **Most files have bounds that are midway.** The node drops those at creation, so such a dataset has the extents and takes the evenly spaced lookup that it did before.
  Only a grid with gaps pays for a further comparison. The main job was not timed.
- **Rounding.** Bounds within 120 microdegrees meet. That covers float32 near 360 and four decimals. A share of the cell's width alone was rejected:
  1% of a 10-degree cell is 11 km, which is a real gap.
- **Overlaps** are divided and not refused, since `cell` needs one answer and such files were read before.
- **Windows and offsets across a gap are refused.** Counting rows is right for a thinned grid and wrong for two caps, and nothing tells them apart.

## noleap

A calendar of its own, like `360_day`, would have been simplest, but then a model could no longer be joined with observations. So the stored times stay, with a flag.

- Periods and reaches are measured on the model's scale (`NoleapTime`). Periods that make up whole days are left alone, so results keep their shape.
- A reach across the day needs a day more of stored halo. Cutting halos in model time would change every place that widens a range, and the pieces' checks.
  Always asking for the further day would refuse `within: 30m` under the default halo, where no step is near the day. So a join passes over the day wherever
  its halo allows, and otherwise `LeapDayReaches` refuses it only if stored steps do pair across the day. Both bindings give the same answer to a job that is admitted.
- A daily stage had an empty step on 29 February, which broke spells and lowered means of counts. It now has none.
- `time` and `day_of_year` stay the standard calendar's, since they are read back as dates.

## Earlier datasets

`is_noleap` is set, to true or false, by every reader since, so its absence marks a dataset of an earlier release. That keeps its reading wholly.
Refusing its further files would stop nightly ingests and mend nothing, so they are taken with a warning. Before `upgrade finalize`, a dataset that needs
either trait is refused, since the version gate would otherwise drop the trait for good.

## Result files and mosaics

An independent check closed two gaps that were left.

- **A `noleap` job's result** has standard dates, so ingesting its file made a dataset that counted 29 February again, with an empty step on it.
  Writing the file in `noleap` would have been the plainest cure. But it changes the result's shape, and turns the times that programs read into `cftime` objects.
  So the `time` coordinate has the attribute `source_calendar`, and the readers take such a file as `noleap` and leave out its steps within that day.
  A client of 0.3 writes no such attribute. `test_roads_agree.py` compares the file's road with the stage's again.
- **A mosaic** passed over its files' bounds. Its grid is evenly spaced and fills the rows that no file has, whose bounds nothing states. So `dataset create --mosaic`
  refuses bounds that are not midway, and an ingest holds each file's bounds against the dataset's in that place, as for any other file.
