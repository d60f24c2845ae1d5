# The tests by which the readers find a doubt in a file

A file that could mean two things is refused with its remedy ([why](stored-readings.md)). The manual used to give every test that raises such a doubt, in over 10,000 words.
A user needs none of them, since the refusal says what it found, and they hid the few rules that a user does need. So [the manual](../../docs/reference/files.md) now has the rules and the remedies,
and this page has the tests and the corner cases, as of release 0.4.0. It is for whoever changes the readers in `clients/formats`, or their independent twin in `testing/reference`.

## The reading

An ingest refuses a file that the reading does not fit:

- its conventions name other arrays as its positions or time, unless the sample's array is absent and so was only renamed;
- it has another [constant](#constants), or a [leftover](#leftovers) that the sample lacked;
- it raises a doubt about coarse times, stamps, the valid range of its coordinates, a Zarr fill value, its marks or a marked accumulation that the reading does not settle.

[The shipped readings](../../clients/python/src/trixel/ingest/products.yaml) are data, and are chosen by a file's global attributes. They know of WRF,
ECMWF's `grib_to_netcdf`, wgrib2, Stage IV, CESM, E3SM, CICE, GOES-R and GHRSST, and list the names that are harmless in any file.

### Leftovers

A leftover is something that might change the cells, and that neither CF, the reading nor the list of harmless names explains.

| leftover | may be |
|---|---|
| a number other than 0 in an attribute of a variable, or of positions that are integers | a scale, a level or a lead time |
| a number in an attribute such as `missing`, `fill`, `valid_minimum`, `Error_DN` or `land_flag` that [is not read](#other-conventions), unless it is a mark already | a mark for missing cells |
| a scalar or an array along time, other than zeros, that nothing links, and that has no units and no other attribute | a lead time or a level |
| such an array in units of time, beside a grid's time that lacks the `standard_name` `time` | a lead time |
| beside integers without a scale, a fraction among the [constants](#constants) | a scale |
| a coordinate that a variable lists and the file lacks, if the variable does not list its latitude | its true position |
| two unlinked arrays in plain degrees, beside positions that a variable does not list | its true positions |
| on a grid with axes, a field of offsets or of times of observation | the cells' own time |

Say what it is with `--packing`, `--time` or `--latitude`. Or give `--constant NAME` for a level or a member, or `--ignore NAME` if it changes nothing.
A name may be `VARIABLE:ATTRIBUTE`. In `--ignore` it may have a `*`, though not that alone.

### Constants

The reading keeps some single numbers of the sample, and a later file with another value in the same place is refused. So is one that lacks a number that `--constant` names.
They are those that `--constant` names and, on a grid, up to 64 global attributes of one word and described scalars without units, if they have at most four significant
digits and no name that is known to vary. A global of several words counts too if its name has a unit of pressure, or if it is text such as `850 hPa` or `10 m`.
So does a number of the variable or the file whose name says that it was chosen, such as `threshold`, `percentile`, `wavenumber` or a parameter's `code`.
So does an array along time that [looks like a level](#other-levels), and has one value other than 0 throughout the sample. `--ignore NAME` leaves one out, and `--ignore-levels` all.

A variable's group is compared too, unless `--ignore-levels` is given. Groups that are named for each file's time or orbit need that option.

## Geometry

Dimensions may come in any order.

| geometry | when | unit |
|---|---|---|
| swath or track | time runs along a dimension of the latitudes or longitudes, and they are not fixed; or it is [a granule with one time](#granules-with-one-time) | the file, known by its base name |
| rectilinear grid | otherwise, if latitude and longitude each have one dimension of their own, each with two or more values and none repeated; any order, any spacing | a time step |
| curvilinear grid | any other positions: projected grids, stations, a single row, or a grid with both 0° and 360° | a time step |

Positions that a file repeats for each step, as WRF and xarray's `concat` do, make a curvilinear grid if there are several steps and they are the same at each. They must have two
further dimensions, or one if time is a coordinate variable. A WRF file of one step is a grid too. `--positions fixed` or `moving` decides otherwise, and later files follow the dataset.
A grid is **timeless** only if `--timeless` says so: it is then one unit, and matches at every time.

A **position** is the cell's centre in whole microdegrees, `rint(float64(degrees) * 1e6)`, with the longitude then
wrapped into [-180°, 180°). A float32 axis of a rectilinear grid is first read as its shortest decimal: 30.05, not
30.049999. A projected grid without arrays of latitude and longitude gets them from its
[grid mapping](#grid-mappings).

A cell of a swath or curvilinear grid is **dropped** if its latitude is missing or outside [-90°, 90°], its longitude is
missing, or (in a swath) its time is. An ingest reports how many. On the axes of a grid, such a value refuses the file.

CF's **ragged arrays** of stations, tracks and profiles are read as a track, whether contiguous, indexed or both: each observation takes its instance's position and time.
One whose index is missing is dropped. A file with values beyond those that its counts cover is refused, since picking stations leaves it so.
Quantities with counts of their own need a dataset each. A file may have four million instances.

### Bounds in space

If a rectilinear grid's latitude or longitude names `bounds` that are in the file, they are its cells' extents. They may come in either order.

| bounds | extents |
|---|---|
| Neighbours' differ by at most 0.00012 degrees, and by at most a quarter of the narrower cell. | They meet. If a whole axis is that close to the edges midway between its centres, it has those edges. |
| They leave a wider gap, as when rows were cut out or thinned. | The gap belongs to no cell. |
| They overlap. | They meet as near midway between the centres as the overlap allows. |
| They are all missing, or all points. | They are passed over. |
| Some do not enclose their centre. | The file is refused. |

`--ignore lat_bnds` passes over the bounds of that name. A dataset takes its extents from its first file, and refuses a file whose bounds give others.
An export has the bounds, and so has a result that is grouped by such a grid. `dataset create --mosaic` refuses files whose bounds do not lie midway.

A dataset that release 0.3 or earlier created keeps its edges midway, and counts 29 February even if its files are `noleap`. An ingest warns of that.

### Repeated cells

An ocean model repeats columns where its grid wraps round the globe, and a row where it folds. Other grids run on from 20° to 420°. So a cell of a curvilinear grid is dropped if one that stays has its position and all its values.
Whole rows and columns go first, among the outer two of a grid of at least 4 x 4: the last row, the last column, the first row, the first column, and then the same one further in.
Of any other cells that are alike, the first in the file stays. `dataset create` fixes which go, and `--repeated none` keeps them all.

Each ingest compares those cells again, and refuses a file in which they differ. That reads the file twice.

### Granules with one time

A granule without times for its lines looks like a step of a curvilinear grid. It is read as a swath, with every cell at
that step's time and no bounds, in two cases:

- It is [dated by its attributes](#files-without-a-time-variable), and says that it is one: its global `cdm_data_type` or
  `featureType` is `swath`, `trajectory` or `trajectoryProfile`, or its latitudes are under `HDFEOS/SWATHS`.
- `--swath` says so. Then it may have a single time in a variable instead.

Axes of latitude and longitude always make a grid. Otherwise, without either, the second granule is refused as another grid. The one
time is the middle of the granule's period, so it may be half that period off; where that matters, add a time along the rows.

## Finding the coordinates

For each variable, a coordinate must have no dimension that the variable lacks (except those of length 1, if it is named).

- **Latitude** has units such as `degrees_north`, or the `standard_name` `latitude`; longitude likewise. Those that the
  variable names, by a dimension or in its `coordinates` attribute, come first. Among those, an array merely called
  `lat`, `latitude`, `lon`, `long` or `longitude` serves too, unless its attributes say that it is something else.
- **Time** has units of the form `UNIT since DATE`. It may be a dimension's coordinate, an auxiliary coordinate of any
  shape, or a scalar. One that the variable does not name must look like a time by its name, `standard_name` or `axis`.
  Of several, one with another `standard_name` (a forecast's reference time) comes last, and a named one first. Where variables list different times along one axis, as NEMO's means and instants do, each has its own. If the others
  [disagree with it](#two-times), the file is refused.
- A time whose units are not understood is refused. It is never taken for no time, or for a further dimension.
- Products that depart from CF have [rules of their own](#reference-times-and-date-fields).
- Names in attributes are sought in the variable's group and then in those above. The nearest candidate wins, and a tie
  is refused. An array that the variable does not list never serves if it has a nearer namesake along the same dimensions.
  A position that it does not name is refused beside one that is merely called `lat` or `lon`, in any units, or one such as `cell_lat` that is listed or in degrees, until an option chooses.
  So it is if the variable lists a position, such as `XLAT`, that the file lacks.
  So is a time that only other variables list, if the variable names another; and so are unlisted offsets or lead times beside listed ones.

### Grid mappings

A variable with a `grid_mapping`, its two axes and no latitudes of its own is a curvilinear grid. Its positions are the inverse
projection of the axes' values as float64, less any false origin. A point off the Earth is dropped: one whose position, projected again, lands over 10 m away.
A cylindrical map may run on past 180°, as long as it does not come round to places that it has already. The same holds for a GeoTIFF.

| `grid_mapping_name` | on | axes in |
|---|---|---|
| `geostationary` | a sphere or an ellipsoid | radians or metres |
| `lambert_conformal_conic`, `albers_conical_equal_area`, `polar_stereographic` | a sphere or an ellipsoid | metres or kilometres |
| `stereographic`, `lambert_azimuthal_equal_area`, `mercator` (with a `standard_parallel`), `sinusoidal` | a sphere | metres or kilometres |
| `transverse_mercator`, as in UTM | WGS 84 or GRS 80 only, since other datums lie far from those | metres or kilometres |
| `rotated_latitude_longitude` | | degrees |

[PROJ](../../docs/reference/formats.md#pythons-libraries) places any other projection, as it does a GeoTIFF's. It takes the mapping's `crs_wkt` or `spatial_ref`, with axes in metres, kilometres or that system's own feet. Without WKT, it takes the attributes
of `lambert_azimuthal_equal_area`, `lambert_cylindrical_equal_area`, `mercator`, `stereographic`, `sinusoidal`, `azimuthal_equidistant` and `orthographic` on any Earth, and of `transverse_mercator` on a sphere or a named datum.

- The Earth is `semi_major_axis` or `earth_radius`, with `semi_minor_axis` or else `inverse_flattening`.
- A datum is named by `crs_wkt`, `spatial_ref`, `horizontal_datum_name`, `geographic_crs_name` or `towgs84`. If it moves the grid's middle by over 5 m, [pyproj](../../docs/reference/formats.md#pythons-libraries) moves every cell to WGS 84.
  The axes of a `latitude_longitude` mapping then make a curvilinear grid, and other positions under it are refused. Positions that options name, or that a projected grid brings along, are taken as WGS 84.
- Without `grid_mapping_name`, geographic WKT stands for `latitude_longitude`. WKT with another meridian or a rotated pole is refused.
- Without WKT, any other mapping is refused, as is one that gives no Earth, a scale factor that its projection does not take, or a false origin with axes not in metres. Add arrays of latitude
  and longitude to such a file; pyproj's `CRS.from_cf` gives them.
- netCDF-Java computes the projections of the table, and [agrees with PROJ](../bugs/meanings.md) to 1e-10°. So about one position in
  100,000 may round to the neighbouring microdegree. Where every bit must be reproducible, put the positions in the file.

### What is not a position

- **A map's axes**, even if an option names them: those in metres, or with a standard name such as `projection_y_coordinate` or
  `grid_latitude`. An axis called `rlat` or `rlon`, or with "rotated" in its `long_name`, is rotated whatever its units say.
  Other axes in a file with a rotated pole are refused until an option names them.
- **Radians** are converted to degrees if the array has the `standard_name` of a position, or a name such as `lat`, `clat` or `latCell`, as on unstructured grids. Otherwise they are refused.
- **Parts of a degree** are refused, as are degrees west or south (`°W` too, and whatever `--packing` says), and a `longitude_of_prime_meridian` other than 0. Convert them.
- **Unknown units** are refused, even if an option names the array, until `--packing usual` says that they are plain degrees north or east. Known are
  - units made of `degrees`, `deg` or `°`; the array's own direction (`north`, `N`, `latitude`); its usual range (`0-360`, `+/-90`); and words such as `decimal`, `arc` and `WGS84`;
  - no units, `1`, `none` and the like, unless the `long_name` says radians.
- **Nominal axes**, so titled, are refused until an option names them, if the variable lists a latitude that the file lacks.
- **Indices**: an axis of integers that is merely called `lat` or `lon` yields to declared positions that lie along it.
- **A platform's position** is refused for a variable that has a further dimension along a map's axis, or along `range` in a file
  with `azimuth` and at most a track of positions (CfRadial). Unless `--latitude` names it, a position is also taken for the platform's
  - if its name or `long_name` says satellite, spacecraft, platform, subpoint or nadir, and a variable has more than levels and
    times at each point of it;
  - if it is a single point, and a variable that does not list it has two such further dimensions, as an image does;
  - for the file's other variables too, once it is for one, unless they list it.

## Variables

A variable in a group is known by the last part of its path. If `--variables` gives the path, every file must have it there. All of a dataset's variables share one latitude, longitude
and time. Without `--variables`, Trixel takes the largest such set of numeric variables, preferring those with a time,
and refuses a tie. `inspect` and `dataset create` list the others, each with the reason. A land mask in a file of time steps is left out so,
and can be made a timeless dataset with `--variables` and `--timeless`. So is a further variable whose `units` or `standard_name` make it a
latitude or longitude. A mere name, like `long`, does not make a coordinate.

Any **further dimension**, such as pressure level or band, is stored whole, even if its length is 1, and a job picks from
it with `select`. Its values are those of its coordinate variable, or 0, 1, 2... if there is no numeric one. Every file must
have the same values, as float32 or float64, and the same text labels in the same order or the same units. Units other than those of time
may be left out. The dataset [keeps the labels](../../docs/guide/analyses.md#labels-of-levels), unless they pass 256 kB over all its variables. A variable's only further dimension may change its order and its name, if it is of pressures. Millibars are `hPa`, and metres are `m` however spelt.

### One series

A dataset keeps each variable's **scalar coordinates** and the **length of accumulation** of its sample file, and `dataset show`
lists them. A file with others is refused, with both values. It belongs in a dataset of its own.

Scalar coordinates are single numbers or strings that run along neither time nor the positions. They are known by their
`standard_name`, or else their name, and are compared with their units, numbers as their shortest decimals.

| counts | when |
|---|---|
| an ensemble member (`realization`, `member`, `number`, `ens`...) | always; also as `GRIB_perturbationNumber`, or a global `variant_label`, `driving_variant_label`, `driving_model_ensemble_member`, `realization`, `ensemble_member`, `ensemble_member_id` or `member_id`; failing those, as CMIP6's `realization_index`, `initialization_index`, `physics_index` and `forcing_index` |
| the globals `initialization_method`, `physics_version` and `frequency` | beside such a global |
| a model: the globals `source_id`, `model_id`, `driving_source_id`, `driving_model_id` and `cmip6_source_id` | beside such a global, or an [experiment](../../docs/reference/files.md#experiments) |
| a statistic over time | if the last `cell_methods` entry for time is `maximum`, `minimum`, `median`, `mode`, `range`, `variance` or `standard_deviation`; or `GRIB_stepType` is `avg...`, `max`, `min` or `sd` |
| a coordinate of a band that GDAL cut out, `NETCDF_DIM_...` | unless it is a time |
| a level or band (`axis = "Z"`, `positive`, or a name such as `height`, `level`, `depth` or `band`) | on a grid; on a swath, if the variable lists it in `coordinates` |
| anything else that a grid's variable lists, or has as a dimension of length 1 | unless it only says when or in which file the values were made: a time, date, day of the year, season, forecast reference time or period, orbit, cycle, pass, granule, satellite, `expver` or grid mapping |

The attributes of a variable's group, and of those above it, count as global ones. A variable also lists whatever the global `coordinates` names.
A TIFF's band has its description, less any date, as `quantity`, and an ODIM image has its `product` and `prodpar`. A dataset is held to those of this paragraph only if its sample had them.

A variable is an **accumulation** if its last `cell_methods` entry for time is `sum`; if it has no such entry, and its names say
"accumulated", `precipitation_amount` or the like; or if it is a GRIB statistic over an interval. The dataset's length is the
commonest of the sample's time bounds, and every step must have it, to within a minute (or 1%, if that is less). Lengths that differ
only by the calendar count as one:

- those within 3 days of the same number of months;
- a step that is a day longer because it holds 29 February;
- with periods of 3 days or more, one that ends a month and is up to 3 days longer or shorter, as a last dekad is. Create such a
  dataset from a period that does not end a month.

Without bounds, an accumulation's `forecast_period` or
`step`, and any `interval` in its `cell_methods`, count as scalar coordinates instead, and so does the one length of any bounds on its lead times. cfgrib drops the start of each interval, so its 0-6 h passes for
3-6 h, and is refused beside 6-12 h: ingest the GRIB2 itself.

cfgrib's `number = 0` of a run that is no ensemble is no scalar coordinate, and nor is its level type `surface`, or `isobaricInhPa` beside an axis of levels. So ERA5 from before and after 2024 is one series.

### Running totals

A running total includes the steps before it: 0-6 h, 0-12 h and so on. `--totals V=running` declares one. It is stored as it is, with steps of any length,
and [a job that would sum several of its steps](../../docs/reference/jobs.md#running-totals) is refused. `--totals V=per-step` says that each step has only its own amount. A grid's variable needs one of the two if it has no
bounds, on its time or its lead time, and either of these holds:

- It is an accumulation, or its names or `description` say "accumulated" or "cumulative" and its units are no rate, or it is ECMWF's precipitation or radiation, or a shipped reading says that it is one.
- It has an amount's units (`mm`, `kg m-2`, `J m-2` and the like), and in the sample's first 64 steps no cell falls, except at single steps; or no cell rises, for totals below zero. That takes two rises if it is
  named as rain, runoff, evaporation or radiation, in which case `m` counts too; otherwise three uneven ones, and no `standard_name`.
- It has no `standard_name`, and no units or only `m`, and grows so in three uneven rises, in which now one and now the other of two neighbouring cells rises more.

A sample of under four steps may be too short to show that. The reading then lists up to 16 such variables as `unchecked-amounts`, other than integers of the last kind.
Each `ingest` follows them through its first eight files, and asks if they grow in the last of these ways.

Without time bounds, `--restart` must say when the totals start again, so that a job can find each step's own amount.

| `--restart` | the totals start again |
|---|---|
| `1d`, `12h`, `month` or `year` | after each multiple of that period. A step at its end has the period's whole total. `1d+6h` is after 06:00 on each day. |
| `never` | never, as in one forecast or run |
| `falls` | in each cell whose total falls by over 1%. This misses a start that is followed at once by more than the old total, unless each run begins with a step of zeros, as WRF's does. |

WRF's totals get `falls`. If one of them may be negative, as `ACHFX` may, they get `never`, and the dataset takes only its sample's run.
`PREC_ACC_NC` and its like are per-step if the steps are `PREC_ACC_DT` apart, and are otherwise asked about. So is a total that `BUCKET_MM` or `BUCKET_J` empties.

Sums whose bounds have unlike lengths are refused unless they are declared as running totals. But a step whose bounds are empty, as a run's first often is, holds no sum, and is left out.
If that would lose another variable's instant, the file is refused. Sums whose bounds overlap are stored, and [a job may not add them up](../../docs/reference/jobs.md#running-totals).

### Other levels

Levels, bands and members that a file keeps elsewhere count as scalar coordinates too, with their units, and with fractions rounded to float32.
`select` still picks by the dimension's own coordinate, or by index.

| counts | when |
|---|---|
| an array along a further dimension, and not along the positions, that the variable lists | if the dimension has no coordinate with units of its own; on a grid, also if the array has no other dimension |
| such an array that it does not list | if the dimension has no such coordinate, and the array looks like a level or, on a grid, has no other dimension |
| on a grid, a single value that it does not list, or one for each step that it lists or that is called `lev`, `level` or `plev` | if it looks like a level |
| on a grid, a member that it lists for each step, such as `realization(time)` | if all steps have the same. A dataset that was made without one does not compare it. |
| a pressure in the variable's `long_name`, as in "wind at 850 hPa" | always |
| an attribute of the variable, such as `level` or `z_t`; on a grid, a global one too | if its name looks like a level's. A global one must have just such a name, or begin with a number. |

An array looks like a level by `axis` or `positive`, by units of pressure, length or frequency, or by a word such as level, layer, height, depth, pressure, band or member.
What is not listed does not count if it has `cell_methods`, or its name says that it is a statistic or is of the platform or the sun.
Levels that change between the steps of one file are refused. A dataset created with `--ignore-levels` compares none of these.

### Means, instants and their periods

A grid also keeps each variable's **method** and **period** in time, which `dataset show` lists. A file is refused if it and the
sample both give one of these, and they differ. So daily means do not join monthly ones, nor instants means.

- The **method** is the statistics that `cell_methods` applies to time, in order and each once: `mean`, `sum`, or those of the table
  above. A monthly mean of daily maxima is `maximum then mean`. Without any, it is `point` if `cell_methods` says so.
  Steps with bounds may also state it in another spelling (`time: average`), in a model's own attribute (`online_operation`, or the global `averaging_type`), or in a long name (`Monthly mean`).
- The **period** is 30 minutes, 1, 3 or 6 hours, a day, a month or a year, if all of a file's bounds that are not empty have that
  length, as an accumulation's must. Bounds count for a statistic other than an accumulation, and in a file dated by its attributes.
  Failing that, a global `frequency` or `temporal_range` gives it: `30min`, `1hr`, `3hr`, `6hr`, `day`, `mon`, `yr`, or the words
  in full, such as `month` or `monthly`. Instants (`point`) have no period.

Other lengths are not compared, since eight days may be all that was observed of a month. Nor are the steps within one file, or any
files if the sample does not say: keep those apart yourself.

### Means without bounds

[A job](../../docs/reference/jobs.md) counts a mean or a sum that is stamped with the end of its bounds in the time before its stamp. Saving one variable of a file often loses those bounds.
So `--stamps` must decide about a statistic without bounds whose stamps all begin months, days or multiples of its step, if any of these holds:

- its time names bounds that the file lacks, or calls itself an end;
- it comes from CESM, E3SM or CICE;
- it is monthly, and begins with 1 February.

A lone step is in doubt at any whole hour, except at noon and where the 15th or 16th begins.
Whatever its stamps are, a statistic is also in doubt beside an array of two times for each step that ends at them, and that its time does not name as its bounds.

`--stamps as-given` takes the times as they are. `--stamps end` gives each step bounds that reach back by one `--period`, such as `6h` or `month`, which by default is the time between the sample's steps.
It also declares the variables of `--totals` to be sums or, if the file has no statistic at all, every variable without a method to be a mean. So it serves where no doubt is raised too,
as for the hourly rain of ERA5 and Stage IV, or for a file that has bounds and no `cell_methods`.

Jobs go by the sample's method. So if the sample gave none, a later file that gives one is refused where that would move its steps, unless that ingest says `--stamps as-given`.

### Replacing

Each step and granule keeps its file's **description**: the attributes of the file, of its groups, of the stored variables and of their axes of levels or members, every array with a single value, with its attributes, and the ids of its tracks, stations or profiles.
Those are in an array with a `cf_role` or, on a swath, a name such as `station` or `platform_id`. The positions stand in for text that is too long to read.
An ingest that would replace a unit with another description is refused, and names what differs. So one CESM `case` does not replace another.
Add `--replace` to discard the stored unit, as for a new version of a product.

These may differ:

| what | such as |
|---|---|
| when, where and by which tool the file was written | `history`, `date_created`, `tracking_id`, `NCO`, `Conventions` |
| how values are stored | `scale_factor`, `missing_value`, `valid_range`, a name that begins with `_`, or one that `--packing` gives |
| what follows from the values, steps or cells | `actual_range`, `time_coverage_start`, `geospatial_lat_min` |
| the ids, if the new file only adds to them, and they take at most 2,000 letters | a station that reported late |
| what WRF changes at a restart | `START_DATE`, `JULDAY` |

A forecast's has its run's start or, with several runs, its lead times. The start may be an array, follow from the lead times, or be an attribute of the time, such as `base_time` or wgrib2's `reference_time`. GRIB's has its centre, generating process and production status, and ECMWF's `class`, `stream` and `expver`, so ERA5 needs `--replace` over ERA5T.
A mosaic's is all that any of its files says. A dataset's own export replaces any of its units, and in another dataset its earlier exports.
The export of a dropped namesake does not. Nor does another federation's, which its `snapshot_id` describes.
A unit has no description if it was stored by a client of release 0.2 or earlier, or before [the upgrade](../../docs/operations/upgrades.md) to format 8 was finalized. Only its experiment then guards it.

## Values

Storage is lossless. A value is the stored number as float64. If it is packed, it is
`float64(stored) * float64(scale_factor) + float64(add_offset)`, rounded after each operation. `_Unsigned` is honoured.

These are missing, all tested on the stored number before unpacking:

- `_FillValue`, and each `missing_value`;
- whatever lies outside `valid_range`, or failing that `valid_min` and `valid_max`;
- NetCDF's default fill, 9.9692099683868690e36, in a floating-point variable whose `_FillValue` is absent or NaN;
- in a NetCDF file, the default fill of integers wider than a byte (-32767 in int16) that have no `_FillValue`, unless `flag_values`, `flag_masks` or a valid range that ends on its side includes it;
- the least int64 in a date or a duration, which is how xarray writes NaT;
- NaN and infinities, also if unpacking makes them.

These attributes may be text that lists numbers, as in `"-9999, -8888"`, `"0 to 100"` or `"1.0D+20"`. Other text with a digit is refused, and so is `"0,5"` except as a range. A bound that is a date is ignored.

Each attribute is first cast to the stored type. For an integer type that drops any fraction. A fill or missing value that only has the
wrong sign keeps its bits (255 in a signed byte is -1), and one too large for the type marks nothing. A bound is never wrapped round:

| a valid range that does not fit its integers | is |
|---|---|
| on signed bytes without `_Unsigned`, from 0 or more to between 128 and 255 | the sign that they are unsigned, as in NetCDF's guide |
| on unsigned integers, with a negative upper bound | written in the signed type: (0, -1) is all bytes |
| with any other bound that fits only the unsigned type; or a lone negative `valid_min` beside `_Unsigned` | refused until `_Unsigned` or the range says more |
| on packed integers, where the other bound would hide other cells if it were meant for the unpacked values | refused |
| otherwise, or with `--packing usual` | taken as written: the bound that does not fit bounds nothing |

A range that ends below its start is refused.

The exception is **a valid range of a float type on packed integers**, which is tested on the unpacked value, both as float64.
It has a hundredth of `scale_factor` to spare, since with a float32 scale of 0.1 a stored 250 is 25.0000004.

In float64 data, a mark and each end of a valid range also hold **in the other precision**. A mark of 1e30 hides 1.0000000150474662e30, which is what float32 makes of it,
and a mark of that number hides 1e30, its shortest decimal. No other number nearby is hidden. An ingest reports as `out_of_range` how many values,
fills aside, their valid range made missing.

### Valid ranges in doubt

xarray and NCO keep attributes through arithmetic, so a difference may have its operands' `valid_min` of 0. If over 1% of a float variable's values in the sample, fills aside, lie outside
its valid range, `--valid-range` must say whether it is `applied` or `ignored`. Of a large variable, 16 million values from all over it are looked at.

Shifting longitudes or joining files leaves stale ranges on coordinates too. A grid's axes have no missing values, so theirs hide no sound degrees or times. Elsewhere, `--valid-range lon=ignored`
or `lon=applied` must decide if a range hides a latitude within 90° whose longitude is within 360°, or the reverse, or two different positive times. A flag such as -999 is dropped without a question.

### Marks in doubt

CF takes two kinds of number for values, though their producer may have meant none. As soon as the cells show one, in the sample or in a later file, `--marks V=missing` or `V=data` must say what it is.

- **Flags among measurements**, as for land in a concentration of ice. The variable has `flag_values` that no valid range hides, and other values too. It has no `flag_masks`, and it has a scale, units, or a name that speaks of a concentration or a fraction.
- **A `missing_value` in unpacked units.** On packed integers it is a float other than the `_FillValue`, and the least or the greatest value unpacks to it. With `missing`, it marks those cells and no others.

Data in memory is refused for the same doubts. Mask its cells with `where`, or remove the attribute.

### Zarr's fill value

By Zarr's specification, `fill_value` is only what an unwritten chunk holds. But GDAL, and xarray in version 2, keep their mark for missing cells there.

| a variable's `fill_value` | is |
|---|---|
| beside a `_FillValue` attribute; or 0 in a store of version 3 in which any array has that attribute, as xarray's do | data |
| in version 2, other than 0 and 1 | missing, unless the sample has it with values on both sides of it: then it is in doubt |
| any other | in doubt as soon as a cell holds it, in the sample or in a later store |

`--zarr-fill` settles a doubt, and a dataset's answer holds only for the sample's fill value. In a coordinate, what would be in doubt is data.
In a store of version 3 that has its own `_FillValue`, `--zarr-fill V=missing` makes the fill value missing too.

### Other conventions

These names are compared by their letters alone, in any case. For units and ranges, CF's own attribute wins where there is one.

| attributes | are read as |
|---|---|
| `Units`, `Unit`, `ValidRange`, `ValidMin`, `ValidMax`, `Unsigned` | CF's |
| `signedness = "unsigned"` | `_Unsigned` |
| `FillValue`, `MissingValue`, `CodeMissingValue`, `nodata`, `NoDataValue`, `bad_value`, `bad_value_scaled`, `nodatavals`, `nodata_values`, `fill_values`, `FILLVAL` | further values of `missing_value` |
| `ScaleFactor`, with no `Offset` but 0 | `scale_factor` |
| ODIM's `gain` and `offset`, on the variable | `scale_factor` and `add_offset` |
| ODIM's `undetect` | missing, unless it unpacks to 0, as "no rain" does |
| `scale_factor` and `add_offset` of MODIS's atmosphere products, which are known by `Slope_and_Offset_Usage`, `Geolocation_Pointer`, `Cell_Along_Swath_Sampling` or `Derived_From_Level_2_Data_Set` | `(float64(stored) - add_offset) * scale_factor` |
| `CodeMissingValue` in GPM's group `CSF` | also marks -1111.1 (-1111 in integers), the radars' "no rain", as missing |
| a time's `Calendar` or `calendar_type` (GFDL), or else a global one | its `calendar`. With only `month_lengths`, it is refused. |
| cfgrib's `GRIB_stepType = "accum"` | an accumulation, with [an amount's units](#grib2) |

Where products use the same attributes in different ways, the variable is refused:

- An `add_offset` of any other product, or a `scale_factor` of 100 or more, that came from HDF4 or HDF-EOS (`calibrated_nt`, `scale_factor_err`,
  `HDFEOSVersion`): MODIS's land products alone use three rules. Write the unpacked values, or give `--packing scale_factor,add_offset` for CF's rule. [In HDF4 itself](../../docs/reference/formats.md#hdf4-and-hdf-eos), more products are known. Files with `orig_scale_factor`, whose
  converter has restated the packing, are read as CF.
- ODIM's products other than [volumes, scans and maps](../../docs/reference/formats.md#radar).

### Other packings

A variable is refused if it has anything that may be a packing, other than the one that is used. `inspect` says what. That is:

- a number whose name speaks of a scale, offset, slope, gain, factor, coefficient, bias or the like, unless it changes nothing or repeats the one used.
  So are `Add_Offset` beside `scale_factor`, and `ScaleFactor` with an `Offset`, but not a float's factor to `convert_to` other units, an `unpacked_valid_range` or GMT's `node_offset`;
- on integers that lack a scale or an offset, and are no flags, times or axes: a number named as a step (`quantum`, `decimals`, `kelvin_per_count`); an equation in an attribute that is named for one;
  and, if they lack a scale, a rule in any text but the history, such as "divide by 10";
- on such integers that lack both, extremes in floats (`actual_range`, `data_min` and `data_max`, or the like) that they contradict: their type cannot hold them; or in 16 rows, more than eight
  different numbers lie over 1 outside, or at least two and most of them do;
- unless it has both of CF's attributes, an attribute of a group around it, or a smaller variable beside it, with a name such as `rain_scale` for `rain`, or `Slope` for any integers.

| if | give |
|---|---|
| value = stored * `Slope` + `Intercept` | `--packing Slope,Intercept`. It holds for the variables that have both; for integers they may be global attributes or scalars. A later file that lacks them is refused. `Slope` or `,Intercept` alone names one of the two. |
| it is no packing | `--packing usual`: only the attributes in the table above, and CF's, count |
| the rule is another | the variable CF's `scale_factor` and `add_offset` in place of its own |

## Time

A time is UTC without leap seconds, in milliseconds: `epoch + rint(float64(value) * unit)`.

Units run from nanoseconds to weeks, in their usual spellings. Months and years are refused, except in `360_day`, where
they have one length. The epoch may be written `1900-1-1`, `1900-01-01 00:00:0.0`, `2001-12-31T23:00Z`, `20150702T0842`
and so on, with an offset such as `-6:00` or `+0530`; zones by name, other than UTC and GMT, are refused, and so is a time of day after a date without its day.

| `calendar` | becomes |
|---|---|
| `standard`, `gregorian`, or none | the same instant. An epoch before 15 October 1582 is a Julian date. Trixel itself writes and reads all dates as ISO 8601 does, proleptic Gregorian. |
| `proleptic_gregorian` | the same instant |
| `noleap`, `365_day` | the same date and time of day in the standard calendar, so 29 February stays empty. The dataset [remembers the calendar](../../docs/reference/jobs.md), and takes no file of another. |
| `julian` | likewise, with any epoch, but only for dates from March 1900 to 2099; others are refused |
| `360_day`, `all_leap`, `366_day` | kept, in jobs and results too. Such a dataset joins only with its like, or with timeless ones. |

If a grid's time names `bounds` that are in the file, each step keeps them, for `within: bounds`. A step with a missing
time or bound refuses the file. CDO's absolute time, `day as %Y%m%d.%f`, is read to the nearest second if it is float64.

Two habits of producers need care, because times are taken as they are given:

- **A step keeps its stamp, even at the end of its bounds.** CESM and E3SM stamp January's mean on 1 February. [Jobs](../../docs/reference/jobs.md) count such a mean or sum in January.
- **A climatology's steps are ordinary instants**; `climatology` bounds are not kept. NOAA's long-term means are in the Julian year 1,
  whose 1 January is 0000-12-30 here. Give them times in a year after 1582 before grouping by month.

In the rules below, names are compared without case or punctuation. A name *speaks of time* if one of its words is `time`,
`times`, `dtime`, `date`, `dates`, `datetime`, `timestamp`, `year`, `doy`, `utc`, `jd` or `mjd`.

### Coarse times

As float32 days since 2000, 01:00 in 2020 is stored as 00:59:46. A grid is refused if a time is not a whole hour but its precision allows one, or if all its times may be whole minutes and one is a second
or more off. So are days that were rounded to a few decimals or widened from float32, and a track whose times lie too near round ones for chance. `--round-times T` rounds each time to a multiple of T since 1970, and its bounds to a multiple of T or half of it.
It refuses a time that would move by more than its precision and a tenth of T. `--round-times none` takes the times as they are.

### Reference times and date fields

- **Offsets from a reference time** (GHRSST, TROPOMI). If the time has a single value, and `sst_dtime`, `delta_time`, `dtime`
  or `time_offset` runs along the positions, the file is a swath with the time `reference + rint(offset * unit)`. An offset
  whose units have an epoch of their own is the time by itself. On a rectilinear grid, these are only variables.
- **Date fields** (GPM, ocean colour) give the time where there is no time variable, or only a single reference time. They
  are one group's `Year`, `Month`, `DayOfMonth` or `Day`, `Hour`, `Minute`, `Second` and any `MilliSecond`; or its `year`,
  `day` of the year and `msec` of the day. Of several such groups, the one nearest to the latitudes serves.
- **Forecasts.** If the only time is a `forecast_reference_time`, the `forecast_period` that the variable names is added to it, or else the only one. One that only other variables list is refused until `--time` decides. A time that does
  not say whether it is the start or the valid time, beside a listed lead time (`step`, `lead_time`, `prediction_timedelta`...), is refused until
  `--time time,step` or `--time time` decides. It says so by the `standard_name` `time`, by "valid" or "verif" in its names, or if the
  file has a reference time too. An offset passes in the file's own calendar, so in `noleap` it skips 29 February.
- **Doubt is refused**, until `--time` decides. That is when, beside a single time, another variable along the positions (not
  of a rectilinear grid) speaks of time, and has a time's units or one value a line; or when a swath with a time for each
  line also has one of the four offsets for each cell; or when a swath's single time calls itself a "reference" in its
  `long_name`, and the offsets have been left out of the file.

### Two times

Unless `--time` says which is meant, a file is refused if it has a **rival** to the time that was found: an array of any name that lies along
the variables, and gives a time that differs by a second or more. The refusal spells out the option for each reading.

| an array with | is a rival | unless |
|---|---|---|
| units like `hours since DATE` | always | it is coarser than the time, and no listed valid time; is a `forecast_reference_time`, or calls itself a start or a reference and is no later; calls itself the start or end of the step; is another variable's coordinate, or a declared time beside the one that each variable lists; or is an unlisted field with a value for each cell, on a rectilinear grid or beside several times |
| a length of time as its units | if it runs along lines or a further dimension, as lead times do; if the time calls itself a start or a reference; if it is listed or calls itself a lead or an offset, and the time does not say that it is the valid time; or if it gives each cell of a swath an offset | it has a `standard_name` other than `time` and `forecast_period`, or is listed as the step's length or weight |
| anything else that [may be a time](#files-without-a-time-variable), such as text | if it is finer than the time, and listed or beside a single time; or the time calls itself a start; or it speaks of observation or validity, or is a lead that is listed, or is plainly named (`lead`, `fcst_hour`) and not 0, and the time does not say that it is the valid time; or it is named for observation or validity and holds a date a day or more outside the file's times | |

Beside a time that calls itself a start, so is an attribute that gives a lead or a valid time. Beside one that does not say that it is the valid time,
so are a lead in hours and a valid time a day or more outside the file's. So is a `time_zone` or `utc_offset` of the time, a variable or the file, other than UTC. Other attributes are no rivals to a time
variable, and nor is an unlisted array whose name speaks of the file's making.

### Leap seconds

CF's times leave leap seconds out. These count them, and they are taken out again (one within a leap second runs into the next
minute):

- `Time` among the `Geolocation Fields` of an HDF-EOS5 swath (MLS, OMI), which is TAI93 whatever its attributes omit;
- `seconds since 1993-01-01`, if its name, `long_name`, `Title`, `description` or `comment` has the word TAI;
- a time whose name, `long_name` or `Title` has the word GPS, with the word "elapsed" or the epoch 1980-01-06.

Refused until `--leap-seconds` decides are any other time so titled TAI or GPS and not UTC, and a swath's `seconds since
1993-01-01` without a `calendar`. `counted` means every second since an epoch that is itself in UTC.

### Files without a time variable

Such a file is one step, dated by its attributes; a dimension `time` of length 1 is set aside. The step's **bounds** are the period that they give, end excluded, and its
**time** is the middle, `floor((start + end) / 2)`: a month's observations often begin a few hours before the month does. A
start alone, or an equal end, gives a step at that instant, without bounds. Use `within: bounds` to join with such a product.

| start | end | as in |
|---|---|---|
| `time_coverage_start` | `time_coverage_end` or `_stop`, if any | ACDD: SeaWiFS, MODIS, ICESat-2 |
| `RangeBeginningDate` | `RangeEndingDate`, if any | NASA's ECS; also within an attribute `CoreMetadata` |
| `StartGranuleDateTime` | `StopGranuleDateTime`, if any | GPM; also within an attribute `FileHeader` |
| `StartUTC` | `EndUTC` | Aura |
| `start_date` | `end_date` or `stop_date` | OSI SAF, ODIM |
| `BeginDate` | `EndDate` | TRMM |
| `start_time` | `end_time` or `stop_time` | GHRSST, Satpy |
| `IMAGE_ACQUISITION_TIME` | | NWC SAF |
| `date`, in a group `what` | | ODIM |

- They are sought in the variable's group and those above it, each followed by its `what`; then in HDF-EOS's `FILE_ATTRIBUTES`;
  then on the variable. The first place that has any of them serves, and there the first row. A prefix such as
  `HDF5_GLOBAL.` is passed over. All variables of a dataset must get the same period.
- A name that ends in "date" takes its time of day from the one that ends in "time". Dates are ISO 8601, with or without
  separators, and UTC unless they give an offset. Others are refused.
- An end without a time of day includes that day. It is refused as ambiguous if it is the day after the start, or both are the
  first of different months.
- A file that says it is a swath is [a granule](#granules-with-one-time), and not a step.

A file with none of these is refused until `--timeless` or `--time` is given. A timeless dataset whose sample had no time refuses a later file that has one,
unless that ingest says `--timeless` too.

An array **looks like a time** if its names or units speak of time, even within a word (`reftime`); if it has a time's `units`, `axis` or `calendar`; or if it holds dates from 1800 to 2099, as text or as numbers.
So does a further dimension with such a name. Several months, days, hours or seasons are a climatology's, and do not.

A file that has a period in its attributes is refused too, until `--time attributes` confirms the period, if such an array shares a dimension with the data, is listed by it,
or is the file's time coordinate; if one beside the data has an epoch or speaks of observation; or if an attribute that speaks of time, and not of the
file's making, holds an ISO date a day or more outside the period.

## Formats

- **Truncation** is detected in every format, with two exceptions that no reader can see: a GRIB file cut exactly between
  messages, and a Zarr store that lacks whole chunk files, which by Zarr's rules hold the fill value.
  But a chunk is refused if it went or changed while the store was read, is a link to nothing, or is there under the other separator. So is a file that is written to while it is read.
- **Unwritten chunks** hold the array's fill value, as netCDF4, h5py and zarr read them; the rules above then apply.
  In HDF5 and NetCDF-4 they are missing if filling was turned off, and so are the records that a variable lacks along an unlimited dimension.
  Integers then need a `_FillValue` or `missing_value`: without one they are refused, unless they were filled, with NetCDF's default for example.
  Without filling, no reader can tell what was never written within a chunk that was, or anywhere in NetCDF-3.
- **Attributes** that hold neither text nor numbers, or whose type the HDF5 library lacks, refuse the file if they are needed:
  a `scale_factor` is never taken for absent. A file may be refused, until it is rewritten, for an attribute of an opaque
  type, a region reference or a `long double`, or for a group with over 4,000 members or many deleted ones.
- **Plain HDF5** may not name its dimensions. Trixel uses dimension scales, then a `DimensionNames` attribute, then
  equal lengths, and leaves out a variable whose lengths are ambiguous. Soft and external links are not followed.
- **GDAL's Zarr**, with the axes `Y` and `X`, is read if it is in WGS 84, NAD83, ETRS89 or a UTM zone of WGS 84. Its bands are time steps if it kept the times of a NetCDF source. It lists those in the source's order even if `-b` reordered the bands, and nothing shows that, so reorder only into GeoTIFF.
  The source's packing and range count [as in a TIFF](../../docs/reference/formats.md#geotiff). Newer GDAL leaves the mark for no data and the packing out of an array of several bands, and GDAL before 3.7 writes NetCDF's signed bytes as unsigned.
  A store that may have lost either is refused. Ingest its source; or if that had none, give `--ignore gdal-losses`.
- **Zarr** has [rules for its fill value](#zarrs-fill-value). Blosc needs a native library, which on Linux is built for x86-64 only.
- **NetCDF-3** names have their spaces turned into underscores.

### GRIB2

Values are float32, the same as cfgrib's. A variable's name is its WMO parameter; then any statistic other than
accumulation, and any within it (`average_of_maximum`); then `error`, `climatology`, `difference`, `increment` or `anomaly` if its generating process says so; then the kind of level unless it is the ground; then the level, if the file has only one:
`total_precipitation`, `temperature_height_2`, `temperature_maximum_height_2`. Several levels make a further dimension
(`temperature_isobaric`, with `select: {alias: {isobaric: 85000}}`), and so do several ensemble members (`member`).
A centre's own parameters are named by number, as in `parameter_0_1_193`, and have the scalar coordinate `centre`. Those of lakes and rivers begin with `inland_`, since WMO names them as it does the sea's.
Layers keep where they end as the [other level](#other-levels) `second_levels`, and one between two kinds of surface has `second_surface`. A lone member is the scalar coordinate `realization`,
and a negatively perturbed one has a negative number. Up to 64 KiB of text may come before the first message.

| | understood; any other is refused |
|---|---|
| product templates | 4.0, 4.1, 4.8 and 4.11: an instant or an interval, alone or as a member of an ensemble; and [those that ecCodes reads](../../docs/reference/formats.md#grib) |
| generating processes (code table 4.3) | 0 to 4, 8, 10 to 17, 19, 22 and 255 give the parameter itself. 6, 7, 9, 18, 20, 21 and 23 give a variable of another name. |
| types of processed data (code table 1.4) | all but 8, an event's probability, unless the parameter is a probability itself |

Units are WMO's, but an accumulated rate or flux has those of its integral: `kg m-2 s-1` becomes `kg m-2`, and `W m-2` becomes
`J m-2`.

A file that names a calendar of 360 or 365 days is refused. A field's time is the one for which it is valid: as in ecCodes, its reference time plus its forecast time, whatever significance the former claims. If it covers an interval, that is the interval's end, and the interval
is the step's bounds. A field whose stated end disagrees with its forecast time and length is refused. Forecasts often hold overlapping intervals (0-3 h, 0-6 h, 6-9 h...), whose plain sum would count
the same rain many times, so a variable with several lengths can be read only once `--accumulation` picks one.


## Formats that Python's libraries read

### GRIB

Names, times and values follow [the rules for GRIB2](../../docs/reference/files.md#grib2), for every packing that ecCodes decodes. A field is decoded whole, so one of over 50 million points needs a `TRIXEL_HEAP` above 1g.

| grid | becomes |
|---|---|
| regular or Gaussian | a rectilinear grid |
| rotated, Lambert, polar stereographic, Mercator, or a view from space | a curvilinear grid. Positions follow the scanning mode, also where ecCodes's own do not. Points off the Earth are dropped. Winds are not turned. |
| reduced, or HEALPix | a curvilinear grid of one column |
| unstructured | likewise, if the file has the fields of latitude and longitude too. Add ICON's `CLAT` and `CLON` with `cat`. |
| spherical harmonics, staggered or transverse Mercator | refused |

A field that is not the parameter itself has a longer name:

| product templates | add to the name |
|---|---|
| 4.2, 4.12 | `ensemble_mean`, `ensemble_spread` and the like |
| 4.5, 4.9 | `probability_above_273p5` and the like, in percent |
| 4.6, 4.10 | `percentile_90` |
| 4.15 | `spatial`, with the codes of the statistic |
| 4.31 to 4.34 | `wavenumber_92`, for a satellite's channel |
| 4.40 to 4.46, 4.48, 4.49 | `constituent` or `aerosol`, with its code, sizes and wavelengths |
| 4.60, 4.61 | nothing: these are members of a reforecast |

**Edition 1** has cfgrib's names, followed by the level as in edition 2: `t2m`, or `z_isobaric_50000`. ECMWF's types of data other than analyses and forecasts are added, as in `t2m_es`.
A mean of several runs, such as a month's, ends in `average`, and has no bounds. It is dated by its reference time, or if it is ECMWF's, by ecCodes's time of validity.
A seasonal forecast's month has the bounds of its `verifyingMonth`. An interval that names no statistic ends in `statistic255`.
A parameter of a centre's own table that ecCodes lacks has no units, and a name such as `parameter_131_61`. If the centre uses ECMWF's table, say so with `grib_set -s subCentre=98`.

**MRMS** has NOAA's names and units. Its flags (-99, -999 and the like) are missing, and so are -1 and -3 in quantities that cannot be negative. Its accumulations get the bounds that their names give.

### GeoTIFF

The variables are `band_1`, `band_2` and so on, each with GDAL's scale, offset, units and mark for no data. A mask or an alpha band makes its pixels missing. GDAL writes any fourth band of bytes as alpha, so one that is seldom opaque is refused. If GDAL made the bands from time steps, they are steps again.
A `scale_factor` or `add_offset` that is only a tag, as after `gdal_translate -unscale`, is passed over on floats that GDAL made of NetCDF, and otherwise asked about. A range among the tags counts, unless GDAL has applied it to a packed NetCDF source.
If it may bound either the packed numbers or the values, the file is refused. So is one whose steps differ in their packing or units, and one with an `.aux.xml` or `.msk` beside it, if either is compressed or damaged. A link without those is read with its target's.
A later file must have the same units and descriptions of its bands, apart from dates. A bare number after a date, as in `soil_2020-01-01_10`, may differ only if it is the step's hour or day of the year, or plainly a time, such as `1047`. Two round numbers or usual wavelengths, such as `1640` and `2130`, are no times.
If it is something else that changes within the series, create the dataset with `--ignore-levels`. A member or experiment in `NC_GLOBAL#` tags [counts](../../docs/reference/files.md#one-series) as in NetCDF.
A TIFF has no date of observation, so give `--timeless` or [`--time-in-name`](../../docs/reference/files.md#dates-in-names).

A map in latitude and longitude is a rectilinear grid, and any other is curvilinear. Positions are the pixels' centres, from pyproj. They are moved to WGS 84 only if the map's datum lies over 5 m from it.
A TIFF with only control points is refused.

### HDF4 and HDF-EOS

Signs in names become `_`, and a name that begins with a digit gains one: `1 km 16 days NDVI` is `_1_km_16_days_NDVI`.

- **Fields of one name** in several HDF-EOS5 grids take their grid's name too, as in `E_SET1`. Other arrays that share a name cannot be read.
- **Swaths** have their own latitudes and longitudes, and times in TAI93. A field that is finer than its positions is left out. In HDF-EOS5, `Pressure` gives the levels. Of swaths with equally many fields,
  the first by name is taken; give paths in `--variables` for another.
- **Grids** are placed by their structural metadata, if they are geographic, sinusoidal, polar stereographic, Lambert, Albers, cylindrical equal-area or UTM. TRMM's are placed by their `GridHeader`.
- **Packing** differs between products. It is refused where Trixel does not know the product, and the file has an `add_offset` or a `scale_factor` above 1.

| product | value |
|---|---|
| MODIS's atmosphere | `(stored - add_offset) * scale_factor` |
| MOD11, MOD21 | `stored * scale_factor + add_offset` |
| MOD13 and VNP13 with a scale above 1, and MOD09 with one of 100 or more | `stored * (1 / scale_factor)` |

### Radar

**Volumes and scans**, in ODIM or in CfRadial 1 or 2, are granules of a swath. Each bin is a cell, at its ray's time and at the point on WGS 84 beneath it, by xradar's model of an Earth with 4/3 of its radius.
Beside the radar's quantities, each has `sweep` (from 0), `elevation`, `azimuth`, `range` and `altitude`. So `where: radar.sweep == 0` keeps one sweep. A radar on a moving platform is refused.

**Composites and other maps** in ODIM are steps of a curvilinear grid, at their nominal time. An accumulation has its own period instead.
Several maps of one product, as a nowcast has, are a step each, at their end times.

ODIM's `nodata` is missing. So is `undetect`, except where it unpacks to 0, and in a map of rain or water, where it is 0. Quality fields are left out, except for a sweep's own, if they have a `what` and no other field's name.
