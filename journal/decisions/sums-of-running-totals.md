# Jobs that would sum running totals

ERA5-Land's `tp` is the rain since midnight. Summed over a day's 24 steps it gave 0.293 m where 0.0234 m had fallen.

| option | why not |
|---|---|
| Store each step's difference | A step would depend on another file, and on the order of ingests, and storage would no longer be lossless. |
| Refuse every `sum` of such a variable | A map of one step, or a mean over a region at each step, is sound. |
| Count the steps of each group while scanning | It is exact, but every group needs more state, and the refusal comes after the work. |
| **Look at the catalog's steps while planning** | Chosen. It refuses before any work, and costs other jobs nothing. |

`RunningTotals` follows a total through arithmetic and through the branches of `if`, but not through conditions. It honours a `where`
that depends on time alone. It errs towards refusing where only values, or groups by value, keep the steps apart. A mean is refused
like a sum, since it is one divided by a count. It does not follow a total into a stage's result.

The remedy needs the step before, which no join names: `cell` with `direction: backward` finds the step itself. Taking the `min` of
the two steps fails for totals that are negative, such as evaporation. So the offered job joins their `sum`, and subtracts.

## Knowing when totals start again

The offered job first took a total that fell to have started again. That misses a dry day that is followed by a wet hour, and so loses the dry day's rain. Testing it at uneven steps showed a worse fault:
where a forecast thins from 3 to 6 hours, the join found no step before, and each total counted whole.

| option | why not |
|---|---|
| Look for a fall anywhere in the field | A small domain may have none, and packing makes some cell fall at every step. |
| Infer the period from the sample | One restart in a day's file cannot tell ERA5-Land from a series of two-day forecasts. |
| **Take it from the bounds, or ask once** | Chosen. `--restart` costs one more option, beside one that is needed anyway. |

The condition is written from the stored steps, and uneven steps carry the total before them as a running value.

Sums that overlap are found in the same way, from the catalog's bounds. A check at ingest would not see them, since a rolling product often has one step in a file.

A variable without a name or units is asked about only if the pattern of its rises shifts between neighbours. Uneven rises alone would have questioned any smooth growth.
