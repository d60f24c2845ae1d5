# An independent attempt on the stored readings

An independent check wrote 385 small inputs from the contract's rules, with the traits of everyday products and tools. They ran on one node at `a8d34edb`, and again at `72513359`.

Default fills of integers, repeated ocean edges, fixed domains, namesakes, polygons, text in CSV and results that are joined back all passed, and nothing crashed.

Wrong results remained in four kinds: means stamped at their end whose method or bounds are not stated as CF has them; coarse times on tracks or widened to float64;
running totals that nothing marks; and positions outside a stale valid range. A GRIB2 probability also passed for its field. Some harmless names were questioned, among
them NEMO's `time_instant` and ROMS's `dstart`.

| finding | what was done |
|---|---|
| Other spellings of a mean, and coarse times | They are recognised. |
| A mean without its bounds, or whose sample did not say `mean`; `noleap`'s 28 February | See [end stamps](../decisions/end-stamps.md#where-the-bounds-are-lost). |
| `var228`, overlapping sums, and a missed restart in the offered job | See [sums of running totals](../decisions/sums-of-running-totals.md#knowing-when-totals-start-again). |
| A stale valid range on positions | It is a doubt if it hides a possible place. The same held for times, for ragged stations, and as a needless refusal for a grid's axes. Ignoring such a range unasked was ruled out, since -99 may be a flag. |
| A GRIB2 probability | It is refused, under a name of its own. |
| ROMS | The cause was not `dstart`. "Time since initialization" was read as calling itself a start, which made a rival of every scalar that spoke of time. |
| NEMO | Each variable now has the time that it lists. Only silencing the question would have put its instants half a step early. |
| A sum with empty first bounds | The step is left out. Storing it was the first plan, but its zeros would replace the last sum of the run before. |
| The Zarr of `gdal_translate` | It is read. Real output showed that a store of several bands loses its fill value, except in a copied attribute, so naming the axes by hand would have averaged in -999. |
