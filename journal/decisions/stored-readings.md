# One stored reading for each dataset

**The problem.** The readers decided anew for each file what its names and prose meant. An independent check gave them small files with the traits of everyday products, and got
over fifteen wrong answers with exit 0. A masked int16 had a mean of -8,177, ERA5-Land's rain summed to twelve times what fell, and WRF's restart hour counted twice.
Six known issues (B20 to B23, B136, B137) said that no list of names could ever be whole.

**Options.**

| option | for | against |
|---|---|---|
| more patterns of suspect names | asks least | an unforeseen name is a wrong answer |
| trust CF alone | small | real products that declare CF depart from it, and ERA5 and ERA5-Land are alike in every attribute |
| ask about all that CF does not explain | nothing is missed | an earlier prototype asked about 18 of 33 real files |
| **the same, less a shipped list of harmless names; store the answers** | a gap in the list costs a question, once for each dataset | the list must be kept up |

We chose the last. Of the 15 real files, 11 needed no option before, and all 11 still need none, with the same output of `inspect`. So do the 5 of the hard set that could be read.
Stage IV would need `--totals`, since its bounds were cut out, but its shipped reading answers that.

**Where it is stored.** In the dataset's reader options, which the catalog already kept without looking at them. So no log entry changed, and `dataset create` works during an upgrade.
An old client refuses the new keys instead of misreading a file. Only running totals need the version gate, since an old node would sum them.
A dataset without the key `reading` is an old one, and is asked nothing new. Eight kinds were created by the last release's client: seven took their next file from the new one,
and the eighth rightly refused another level.

**Found again, then compared.** The first plan was to store the sample's positions and time as if the user had named them. But naming a time turns off the search for rivals, so a second forecast whose
valid time first differs from its start would have passed. And ERA5 renamed `time` in 2024. So each file's conventions are applied again, and the result must be the stored one, or a renaming of it.

**No guess for an unknown number.** A draft could propose `constant` for one. But then writing a draft and handing it back would be a blanket yes, and an unknown scale would be lost again.
So a draft proposes only a rounding of times, which the times themselves prove.

**What failed, or was ruled out.**

- Any float32 time near a whole minute was first a doubt. That refused days such as 42400.1, which mean no round time. Now a time must cross an hour, or all the steps must be round.
- A rule that any steadily rising variable may be a running total would ask about a rising tide. So it needs an amount's units, and uneven rises unless it is named as an amount.
- Bare scalars were held as constants before they were asked about, and so were never asked about. The new tests found that, and that a Zarr fill declared as data had already been copied among the missing values.
- Asking about every Zarr 3 fill of 0 would question each integer mask that xarray writes. A store that uses `_FillValue` anywhere shows its writer's habit, and is not asked about.

**What was deleted, and what was not.** The search for dates in attributes, titles and file names went, as did the name lists for harmless packings and tallies, which are now data.
The reference lost all its copies of the doubts, which proved nothing. `RivalTimes`, `OtherLevels`, `StatedExtremes` and the rest of `RivalPackings` stay. They only ever refuse, and they catch what structure
cannot: "divide by 10" in a comment, or a lead time that a `long_name` describes. Deleting them would have turned refusals into wrong answers.
So the Java readers grew by about 2,000 lines, where we had hoped to lose 1,650. The reference lost about 600.

**Costs.** These were timed on a busy machine, three to six times each, alternately.

| | before | after |
|---|---|---|
| `inspect` of a tiny file, with the shipped readings loaded by Jackson | 0.40 to 0.45 s | 0.51 to 0.56 s |
| the same, loaded by SnakeYAML alone, as now | 0.45 to 0.51 s | 0.50 to 0.58 s |
| `inspect` of an ocean grid of 24 x 1021 x 1442 with a valid range | 0.8 to 0.9 s | 4.5 to 4.7 s, since it now reads values |
| its ingest, without and with the check of its repeated columns | 9.3 to 9.6 s | 11.9 to 14.1 s |

The check could run while the cells stream, and cost almost nothing. We kept the second pass, because one routine then serves both the sample and later files, and only such grids pay for it.

**A second look at the word lists.** One more went: `TimeOffsets` had its own test of whether a time beside a lead is the valid one, which `RivalTimes` makes too. We also meant to delete the names of
steps, such as `quantum` and `kelvin_per_count`, since a leftover covers them. But a dataset from before readings is asked about no leftovers, so its next file would have lost its scale in silence.
The other lists judge described arrays and text, which structure does not see.

**Short samples, and more levels.** A forecast with a file for each step passed unmarked running totals, since its sample could not show them growing.

| option | why not |
|---|---|
| Ask about every amount in a short sample | It would question every daily rain file in `mm`, which is sound CF. |
| Look at every later file by the sample's rule | A shower that begins in a small grid's last hours would stop an archive midway, and files of one step would still pass. |
| **Follow an ingest's first eight files, only where the sample was short** | Chosen. It needs the strongest evidence, a pattern that shifts. Ordinary rain falls twice running, which ends the check after three steps. |

A level that is repeated along time, or given with its unit in a global attribute, is now held as a constant. Holding every global of several words was ruled out again, since `co2_ppm` and its like vary in sound series.
The 11 real files that needed no option still need none. Unmarked totals that are ingested a step at a time still pass, and the check's cost was not timed.
