# Values, units and positions that were misread

## The problem

Checks with real products found files that were ingested with exit status 0 and meant something else.

| file | what happened |
|---|---|
| Packed rain with a float `valid_range` | The range was tested on the stored number. Mean rain was 0.060 instead of 0.140. |
| Another ensemble member, level or length of accumulation | It joined the series, and replaced steps of the same time. |
| GOES, CfRadial | The only latitude in the file is the platform's, so 150,000 pixels became the layers of one cell. |
| An accumulated GRIB rate | It kept `kg m-2 s-1`. |

Looking for more found attributes that were ignored (`MissingValue`, `ScaleFactor`, `gain`), MODIS's unpacking rule, rotated axes in
`degrees_north`, and MRMS's flags, which our own advice to repack the file would have let in as values.
[The rules](../../docs/guide/datasets.md) are in the reference page; this page says why they are as they are.

## Which scalars make a series

| option | fault |
|---|---|
| Compare every scalar variable | Refuses the second file of nearly any product: orbit numbers, reference times, file statistics. |
| Compare only known kinds (level, member) | A `scenario` or `threshold` still overwrites silently. |
| **On grids, all that the variable lists, less known per-file kinds; on swaths, only known kinds** | An unknown per-file coordinate refuses a sound file, but says which it is. |

A grid's step is replaced by a stranger, so there a false refusal is the lesser harm. Granules list many things about themselves,
and do not replace each other.

## What the first rules let through

A second check, with files shaped like CMIP's, Pangeo's and ERA5's, found series that differ in something other than a numeric scalar:
text labels, strings in Zarr, a level's units, a model's name, a statistic. We had taken "scalar coordinate" too literally.

- **A dimension's units and labels are kept on the dimension,** and compared only if both sides have them. Making them scalars
  needed no change to the protocol, but every existing dataset with levels would have refused its next file.
- **Only statistics other than the mean and the sum count.** Comparing all of `cell_methods` would refuse a series in which
  only some files say `mean`; a maximum nearly always says so.
- **The model counts only beside a member's label or an experiment.** Alone, `source_id` changes within sound series, such as a forcing's history and its future.
- **The experiment is no scalar.** Equality would refuse the historical run followed by a scenario. [Each step keeps its own](#experiments).
- **A lead time beside an unmarked `time` is refused.** Adding it is right for WeatherBench and wrong where `time` is already the
  valid time. Comparing it would stop the replacing, but leave the cells at the wrong time.

A dataset that was created before, from a file with one of the new scalars, refuses such files and must be created again.

## Experiments

`ssp585` replaced the steps of `ssp126` with exit status 0, and only the count of `replaced` showed it.

| option | fault |
|---|---|
| A scalar coordinate | Refuses `historical` followed by a scenario. |
| The same, with `historical` equal to any | A dataset is mostly created from its first file, which is historical, and would then take every scenario. |
| One scenario for each dataset, fixed by the first that is ingested | Refuses `ssp534-over`, which branches from `ssp585` in 2040; and a wrong first ingest could not be undone by `delete`. |
| The client asks what is there | Two ingests at once both pass, and every client must do it. |
| **Each step's row in the catalog keeps its experiment, and the commit refuses to replace another's** | Scenarios that share no step still mix. The refusal comes after the upload. |

One model's scenarios have the same times, so any overlap is a replacement. The commit reads the replaced row anyway, so the cost is
the name's bytes in each row and in the manifest. Older code would accept such a commit, so the catalog's format rose to 4.

## Daily and monthly means

They mixed, and a mean over the dataset then weighed a day like a month.

| option | fault |
|---|---|
| Hold means to one length, as sums are | Refuses the first, part month of a mission, and composites whose bounds are the times really observed. |
| Refuse lengths that differ by some factor | No factor serves: 9 days of a month are a third of it, and 3-hourly means only half of 6-hourly ones. |
| Compare `frequency` and `cell_methods` as scalars | Refuses a series in which only some files say them. Tools that average also leave `frequency` as it was. |
| **Compare method and period where both files give them, and know only the usual periods** | Weekly and 8-day means pass among any others. A sample that does not say admits all. |

Bounds without `cell_methods` give no period, since the contract refuses only other lengths of *accumulation*, and bounds of any length
are a fair way to say when a value holds. Datasets from before have no method or period, so they refuse nothing new on that account.

## Lengths of accumulation

The schema holds one number, and the node tests each step's bounds against it, so a client's own claim does not matter. Equal
lengths alone would refuse months, dekads, leap-year pentads, and every daily `noleap` series on 28 February, whose bounds span two
standard days. A plain tolerance cannot serve: a pentad may be 20% longer, yet 0-24 h and 0-25 h must differ. So each exception is
tied to its place in the calendar. Three holes remain, all between files: running totals that are all 28 to 33 days long, one that
is a day longer and holds 29 February, and one of 3 days or more that ends a month.

## Projections

We write none. netCDF-Java 4.5.5, which we ship for GRIB, has them, so each was compared with PROJ on 21 x 21 points, out to
3,000 km from the origin (400 km for transverse Mercator, and the whole disc for the geostationary view). The worst difference in degrees:

| mapping | sphere | ellipsoid | used |
|---|---|---|---|
| geostationary | 2e-12 | 2e-12 | both |
| Lambert conformal | 9e-14 | 4e-11 | both |
| Albers; polar stereographic | 1e-13 | 1e-13 | both |
| oblique stereographic | 4e-14 | does not converge | sphere |
| Lambert azimuthal, Mercator, sinusoidal | 7e-14 | 0.2 (it has only the sphere) | sphere |
| rotated pole | 1e-13 | | unless the pole is the Earth's, where the two are 180° apart |
| transverse Mercator | 100 | 4e-9 | no |
| cylindrical equal area | 4e-15 | 6e-9 | no |

- **The first GOES positions looked right and were up to 0.3° out.** The library's constructor ignores the sweep axis that it is given.
  We call its conversion of the angles ourselves.
- Positions are computed again for each file. They were once computed twice, for latitudes and for longitudes; keeping a band's rows took
  `inspect` of a geostationary image of 3,000 x 3,000 from 10.9-11.2 s of CPU to 7.1-7.3 s (three runs each, on a busy machine).
- Its readers of CF's attributes are not used, because a mapping without a figure of the Earth must be refused, not given one.
- On the real GOES file, 2 of 150,000 latitudes round differently from PROJ's. PROJ too differs in 2 from the product's own formula
  in extended precision, by errors of up to 8e-12°.

## A wrong guess

The first rule for accumulated units did nothing: the library writes WMO's `kg m-2 s-1` as `kg.m-2.s-1`. Only a test through the
command showed it. Units now have WMO's spaces.

## No slack at the ends of a range

With a float32 scale of 0.1, a stored 250 unpacks to 25.0000004 and falls outside 0 to 25. Half a step of slack would keep it, and is
probably what the producer meant. But the contract tests the unpacked value, and results must be reproducible from it, so there is none.
