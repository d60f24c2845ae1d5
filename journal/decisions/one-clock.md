# One clock for means that are stamped at their end

**The problem.** January's mean is often dated 1 February. The nodes take such a step as 1 ms earlier, and xarray goes by the stamp. The Python client did some of each:
ten of ten everyday spellings were wrong ([B1040](../bugs/b1040-end-stamps-meet-neighbours.md)), and an anomaly was 110 for 0 ([B1160](../bugs/b1160-end-stamped-months-shift.md)).
The rule is now that the period wins, and that the labels stay the file's.

## On the nodes' side

A local array is sent as a formula of the time fields, so the client must know which time the nodes will use. That depends on the variables that the job reads from its driver.

| option | verdict |
|---|---|
| Fit each table to both times | Not built. No field of months is the same at both, so a position along more than 900 months would have been refused. |
| Read the stamp through a self-join | Not built. A partner has a `time`, but no year or month. |
| Work out the job's rule, as the nodes do | Chosen. One view sets the clock, a variable of the other kind is read through a self-join, and the finished formulas are checked against that choice. |

A comment in the client said that classes go by the stamp, which would have made the tables right. `VisitCursor` shows that they do not.

## On xarray's side

Something must say that these labels are end stamps. After `resample(time="MS")` the labels are the same dates, and are not.

| option | verdict |
|---|---|
| Label the steps 1 ms earlier | The labels would not be the file's, and an array from the same file would share none. |
| An index of our own class | xarray does not align it with a plain one, and `groupby("time.month")` does not ask it. |
| Tell from the graph | It cannot tell `shift(time=-1)` from labels that the user has moved back a month, which is the usual cure. Those would be moved twice. |
| A mark in the coordinate's `encoding` | Chosen. It lasts through selections and arithmetic, and goes when the labels are made anew. It is put back where xarray takes the labels from another operand. |

The mark follows a `rename`. `convert_calendar` keeps it if the dates stay, and is otherwise refused.
Which steps move is each variable's own, so two runs in a row keep their periods, and an instant beside a mean does not move.
A slice of a dataset with both kinds has the steps of either, and each variable that is taken from it has only its own. Groups of both are refused if they differ, as on the nodes.

Text is a period, and a datetime is a stamp. For monthly means `"2001-03-01"` is a KeyError: the stamp's step is February's, and no step counts on that day.
Filling from the stamps, as by `resample("1D").ffill()`, is refused, since it would spread January over February.

## What is left

`xr.where` and `apply_ufunc` give xarray's own class, which has no hook. Its slices and groups are refused by looking at the callers of the lazy array (`lazy/by_stamps.py`).
That is ugly, and the only way found. Its `time.dt` touches no lazy value, and so goes by the stamps, as does all of a computed result.
