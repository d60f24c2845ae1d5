# B20: values were invented, lost or half unpacked

**How it showed.** All with exit 0. Records that a NetCDF-4 variable never got, without pre-filling, became 0 K. `scale_factor` beside `Add_Offset` was half applied.
Bytes with the `valid_range` [0, 255] lost every value.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Whatever was not in the file got the header's fill value or zero. Other packings were sought only if CF's two attributes were both absent,
and then by a list of names. Bounds were cast to the stored type by their bits, to [0, -1].

**Fix.** [The rules](../../docs/reference/files.md#values) hold for NetCDF-3, HDF5 and Zarr alike.

- `Hdf5Fill` and `PaddedChunks` make missing what lies beyond a variable's extent, also within its last chunk, and chunks that were neither written nor filled.
  Integers without a mark for that are refused.
- `RivalPackings` turns the rule round: anything that may be a packing and is not used refuses the variable, until `--packing` names it or says that it is none.
  Beside integers, a number is suspect unless its name shows it to be something else. Attributes of groups, and variables such as `rain_scale`, count too.
- `IntegerBounds` reads such bytes as unsigned, as NetCDF's guide says, and refuses other ranges that may mean two things. A range that no value can meet is refused.

No reader can see a number that was never written within a chunk that was, nor in NetCDF-3 without pre-filling: the file holds it like any other.

**Tests.** `answers/test_packings.py`; `test_what_was_never_written_is_missing` in `answers/test_chunks.py`; `ValueDecoderTest`.

**Cost.** Some variables that were read now need `--packing usual`, such as floats with an `Offset` that only informs.

**An independent attempt** got through a rule in a `comment`, and names such as `quantum` and `kelvin_per_count`; these are now refused.
It found that the fix refused NOAA's reanalyses (`unpacked_valid_range`) and GMT's grids (`node_offset`), and that `dataset create` did not say what it left out. These are mended.

**Counts that span a stated range** are now refused on the file's own evidence: `StatedExtremes` reads 16 rows of unpacked integers that state their extremes in floats, and finds that they do not fit.
That also catches a `scale_factor` that was lost in a conversion. A scale of an unknown name that differs from the first file's is [an unexplained scalar](b23-levels-mixed.md).
The cases are `spanned`, `beyond_its_type` and `lost_its_scale` in `test_packings.py`. It costs those reads, and `--packing usual` for integers with stale extremes or over eight undeclared flags.

**What is left cannot be fixed by a reader.** Floats with `pas = 0.5`, a scale, equal sound floats with `sensitivity = 0.5` in every byte but the name. So do integers with `pas = 4` and `bits = 4`.
Counts of 0 to 255 that span a stated 0.0 to 1000.0 in int16 equal a sound cut-out of a field with that range. A rule that refuses the first of a pair refuses the second, and more names only move the example.
To refuse both would take an option for most files that have any numeric attribute of their own. A stored reading closed it later.
