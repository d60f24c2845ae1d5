# B21: a dated file passed as timeless

**How it showed.** A file that gave its date as `SDATE`, `datadate`, "15.01.2020", a text variable `reftime` or a variable's own attribute `time` became a
timeless dataset. It matched in every year, and the next day's file replaced it. Eleven files of Debian's `libncarg-data` were read so.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** A date was recognised only by a list of whole words in its name, together with a year at the start of a number.

**Fix.** The rule is turned round. `DateSigns` suspects any attribute or array whose value has the shape of a date (`DateShapes`), or whose names or units hint at time,
and its lists are now of what is harmless: the file's making, citations and sizes. The remedies are `--timeless`, or a period in the attributes, which
`--time attributes` confirms where something contests it. `ingest` now takes the reader's options, so that a remedy can be followed there too.

**Test.** `answers/test_doubts.py`: `test_a_date_of_any_name_or_shape_does_not_pass_as_timeless`, `test_a_period_in_attributes_that_something_else_contests_is_refused` and
`test_an_ingest_takes_the_remedy_too`.

**Cost.** A true mask with a date in its title or source needs `--timeless`.

**An independent attempt** with 44 new files got 33 through: `processed_day`, `time_reference`, "Rain of 2019", "15. Januar 2020", a date in the file's name alone and others. Most are now refused.
It also found that the fix refused sound NetCDF-4 masks by chance, when the address in HDF5's own
`DIMENSION_LIST` looked like a year (`test_an_address_within_the_file_is_not_a_year`).

**Dates in `history`, on coordinates, in six digits and in prose.** A history that says that a date was selected now refuses the file, and so does a coordinate's attribute that is named for a date.
The weaker signs are kept as [unexplained scalars](b23-levels-mixed.md), so the next day's or year's file no longer replaces the first: it is refused, since its date differs.
The stamps of a history are passed over, so a mask that is made again still replaces the old one. The tests are `test_a_file_with_another_date_does_not_replace_a_timeless_one` and
`test_a_mask_that_was_made_again_replaces_the_old`. It costs `--timeless` for a mask that was cut out by date, or whose source has another year than before.

**What is left cannot be fixed by a reader.** A lone file with the comment "The 2019 harvest" equals a true mask with "The 2019 coastline" but for a noun. One made from `rain_20200115.nc` equals one made from
`topo_20200115.nc`, and `Stichtag = 200115` equals `Auftrag = 200115`. Only the producer knows which holds at every time. To refuse both is to ask `--timeless` of nearly every mask that names its source,
and an option that is always given protects nobody. A stored reading closed it later.
