# Labels of levels, and a partner's own position

## The problem

An independent check showed three wrong answers with no error. Members with text labels became 0, 1, 2 and paired by place: the same
three members in two orders differed by 2. A lead of 2 hours paired with one of 2 days. And a matched partner's `lat` and `time` were the
driver's, so two tracks 0.05 degrees and 20 minutes apart were 0 apart.

The first guess was that datasets had lost the units. They had not: each dimension kept a string `meaning`, with its units or its labels joined
and cut at 200 characters. Only ingests looked at it. So most datasets of 0.3 can pair rightly without a new ingest.

## Options for pairing

| option | why not, or why |
|---|---|
| Convert to base units and sort the labels at ingest | Old datasets keep their bits, `select: {plev: 850}` would stop working, and results would not have the file's labels. |
| Text as a type of value in formulas | Every kernel works on float64. |
| Pair in the Python client alone | YAML jobs would stay wrong. |
| Bare numbers mean the first dataset's labels | `[50000]`, meant for the partner in Pa, would give missing values with no error. |
| **A loop variable carries the labels of its set** | Chosen. The binder builds, for each dimension, the table from the loop's numbers to its levels. Scans already looked levels up in such a table, so they are unchanged. |

Bare numbers pick by number, and the job is refused if two of its datasets disagree about them. Numbers without units pair with pressures, since
saved results of 0.3 have no units and 500 is no other pressure. They do not pair with durations, which count 0, 1, 2 in every unit.

The units are a table of 26 rows and not UDUNITS, because a snapshot must have one answer whichever version of a library a node has. The Python client has a copy,
since it must know, without asking, whether two operands have the same labels.

## Old and new

| case | what happens |
|---|---|
| A job at a snapshot before format 9 | It pairs by number, has bare numbers in its result, and warns if the meaning would pair otherwise. |
| A dataset of 0.3, or one created before the upgrade is final | Its labels are read from `meaning` if that is whole. Otherwise it pairs only with a dataset of the same checksum. |
| A client of 0.3 and a new dataset | `meaning` is written as before, so its ingests are checked as before. It writes results with the numbers. |
| A further save into a dataset of 0.3 | It is taken, and the dataset stays without labels, unless the two rules pair the job's levels differently. |

A first version told old datasets, which may lack what their files stated, by their empty metadata. A new file without attributes has none either, so a test stored
labelled members under bare numbers. The stored reading tells them now.

## A partner's position and time

A join reads them as three layers with negative numbers. The searches then need no change: only the four places that decode a partner's layer know of them. Storing them
as real layers would cost every dataset bytes. The fast scanners and the daily summaries decline such a job, so no other job runs any new code for each cell.

A match with `reduce` refuses them, since a mean of longitudes is wrong across the antimeridian. `alias.time` is the stamp, from which joins measure, and not the
millisecond before it that a job's `time` gives for a mean that is stamped at its end.
