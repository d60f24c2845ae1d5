# Means that are stamped at their end

CESM, E3SM and CICE date January's mean 1 February 00:00, and GRIB dates every interval by its end. Grouped by month, three such
means of 271, 274 and 280 K came out as missing, 271 and 274. The rule is now that a job takes such a step as one millisecond earlier.

## Options

| option | for | against |
|---|---|---|
| Store the earlier time | No change to scans | `within: 0s` no longer meets the same model's instants, and stored datasets would hold both kinds of key |
| A flag on the dataset, which shifts the job's periods | Almost no change to scans | Older datasets have no flag. CESM's own first step has empty bounds, and a series may change its stamps, so ordinary files would be refused |
| **Decide at each step, from its stored bounds** | Nothing new is stored, so it holds for every existing dataset | A chunk of means must look at one more instant, which may be in the next bucket |

The third was chosen, as `StampRule`. The next bucket's tile is asked only for steps that are stamped at its first instant, so for
means that are stamped otherwise it costs a header and loads no partners. Daily maps of 96 days of a half-degree grid, on one node
of a busy machine, took a median of 1.55 s without `cell_methods`, 1.54 s as means at noon and 1.55 s as means at their end (nine runs
each in turn, ranging from 1.2 to 2.6 s). So any cost is below that noise.

The first version forgot rolling upgrades, in which old and new nodes would have grouped one job's steps differently. A job's record
now says whether the rule applies, and it does once the upgrade is finalized.

## What was harder than expected

The first guess was that the default halo of one hour would hold the partner of a join `within: bounds`. It does not: a halo is
measured from the partner's stamp, and a daily mean at noon has no copy in the bucket that begins at the next midnight. Copying each
such step into the next bucket would add a quarter to a daily product, with buckets of four days, and would not mend stored data.
So a tile that has such a driving step at its first instant fetches those partners by halo exchange, and they count as halo bytes.

## Which variables move

Any statistic over time moves, maxima too. A variable without `cell_methods` stays, unless it is an accumulated amount: CAM writes
its instantaneous fields so, on a time axis that has bounds, and CF's default for such quantities is `point`. A visit has only one
time, so a job that reads both kinds is refused, but only at a step where the two times give different groups or partners.

## Where the bounds are lost

Saving one variable with xarray drops the bounds, and January's mean fell in February again. Such a file looks just like NCEP's, whose months are stamped at their start.

| option | why not |
|---|---|
| Ask about every mean without bounds | It is sound CF, and very common. Most are stamped at their start or middle. |
| Ship "stamped at its end" for CESM | Users often shift those times themselves, and the newest CESM stamps the middle. |
| **Ask if the stamps lie on edges and something else points to an end** | Chosen. The commonest sign is the `bounds` attribute that the tool leaves behind. |

The answer supplies bounds, so nothing changes on the nodes. Hourly sums that never had bounds, as ERA5's and Stage IV's, stay at their stamps unless the user says otherwise, as they do in xarray.

## A noleap model's 28 February

It ends on 1 March, so a millisecond earlier was the empty 29 February. Storing the stamp as 29 February would have been the smallest change. But the instants of the same file would have moved with it,
a join `within: 0s` would have missed that step, and stored datasets would have stayed wrong. So `StampRule` moves such a step by a day more. A dataset does not record that it was `noleap`, so the rule
goes by the bounds. A true mean of 28 and 29 February is therefore put in the 28th too, which is still within its bounds.
