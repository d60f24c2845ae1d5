# B60: GRIB2 fields of another statistic or level had the same name

**How it showed.** A monthly mean of daily minima replaced that of the maxima, 500 hPa replaced 850 hPa if the level's scale was "missing", and the layer up to the tropopause replaced that up to the freezing level.

**Found by** an independent tester of the clients.

**Cause.** The name had only the outermost statistic, no level without a scale, and not the kind of a layer's second surface.

**Fix.** The name has the inner statistics (`temperature_average_of_maximum`). A missing scale is 0, as ecCodes has it. A second surface of another kind is the scalar coordinate `second_surface`.

**Test.** `test_a_grib_field_of_another_statistic_or_level_is_refused`, in `answers/test_odd_files.py`. The reference reads and refuses the same fields.

**Cost.** A dataset that was created earlier from such fields refuses further ones, and must be created again.
