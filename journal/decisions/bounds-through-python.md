# How bounds survive a trip through Python

A dataset that was read in Python and ingested again lost its bounds ([B1171](../bugs/b1171-python-copy-a-period-late.md)).

| option | outcome |
|---|---|
| CF's `time_bnds` as a coordinate | A `DataArray` cannot hold it, so every formula loses it. A dataset's description has no bounds, so each opening would cost a further request. |
| Two coordinates along time, for the start and the end | They follow every selection, and `resample` rightly drops them. But every array would have coordinates that its file's variable lacks, and would no longer equal that. |
| An attribute with the period | Needs no request, but says nothing of irregular steps, nor of extents in space. |
| An attribute that names the dataset | Chosen. Opening costs nothing, and an ingest of such data costs two descriptions and one job over no cells. |

xarray keeps an attribute through anything, which was [B1170](../bugs/b1170-steps-with-values-dropped.md)'s cause. The first design took the bounds whenever each label was one of the dataset's.
But `resample(time="MS")` of daily steps gives only such labels, and the monthly means would have got one day's bounds. So a new dataset gets them only for an unbroken run of two or more.
A dataset that has bounds already takes any step's, since its own period guards it. Gaps in space are kept for any of the labels.

In any other case the bounds are unknown. That moves nothing unless the stamps were ends, so only then is `stamps` asked for. The command has no federation while it reads, so it always asks about those, and about gaps.

Not carried: a variable's level or member, and the bounds of running totals. An export has both.
