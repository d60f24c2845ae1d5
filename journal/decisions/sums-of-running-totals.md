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
