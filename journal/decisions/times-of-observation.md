# When a file's cells were observed

## The problem

The readers knew one rule: a variable with CF's time units, or else no time. Real products showed three silent errors.

| file | read as | its producer meant |
|---|---|---|
| TROPOMI | every cell at midnight | midnight plus `delta_time`: 11:12:39 to 11:17:54 |
| SeaWiFS, ICESat-2 ATL16 | timeless | the period in `time_coverage_start` and `_end` |
| a GPM orbit, given only its positions | a timeless grid | each scan's `ScanTime/Year`, `Month`... |

A timeless unit turns up in every period, and the next file replaces it. The cause in each case was that *finding no time* was
taken for *there being none*.

## The choice

There are now two lists. A short one holds the conventions that we read. A loose one holds whatever looks like a time: any
variable or attribute whose name speaks of time. What is on the second and not the first is refused, and the message names it.

- **Only adding conventions** would have fixed these samples, and left the next product silently timeless.
- **Only refusing** would have made users rewrite every file of the commonest level-3 products.
- **Reading dates from file names** was rejected: they get changed, and have no convention.

A false refusal costs one option, `--timeless` or `--time`, once for each dataset. One thing that worked now needs that: a land
mask taken from a file of time steps.

**A period's time is its middle, not its start.** The SeaWiFS sample of January 2008 starts at 18:09 on 31 December, since
its days follow the orbits. Stamped at the start, it would be grouped with the wrong day, month and year.

**Leap seconds are taken out only on evidence.** TAI93 and CF share the units `seconds since 1993-01-01`, and differ by 6 s in
the MLS sample and by 10 s today. HDF-EOS5's own definition, or the word TAI in the title, is evidence; a swath without either and
without a `calendar` is refused until `--leap-seconds` says. The table is ThreeTen-Extra's, and the reference has its own.

**CDO's absolute time stays refused.** It was never misread, and one `cdo` command converts it, which the message now gives.

## Granules with one time

A swath dated only by its attributes became a step of a curvilinear grid. The next granule was refused as another grid, and the only
remedy was to rewrite every file. One file cannot show whether its positions will move.

- **Taking all such files for swaths** would break projected composites, which need steps, bounds and replacement by time.
- **Going by `processing_level`** fails too: geostationary level 2 is on a fixed grid.
- **Spreading the period over the rows** would guess the direction and pace of the scan.
- **Chosen: the file's own word (`cdm_data_type`, `featureType`, HDF-EOS's `SWATHS`), or else `--swath`.** Cells keep the time that they
  had, the period's middle. A file with a single time *variable* needs the option, since the contract makes it a grid.

## Wrong guesses

- **That the SeaWiFS sample covers January,** as its name says. Its attributes give one day, and `temporal_range` is `day`.
  We follow the attributes.
- **That a time with an epoch needs no offset rule.** With `delta_time` in `milliseconds since` the day's start, it is a CF time
  itself, but loses to the reference time, which is the dimension's coordinate.
