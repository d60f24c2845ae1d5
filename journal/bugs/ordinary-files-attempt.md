# An independent attempt on the stored readings

An independent check wrote 385 small inputs from the contract's rules, with the traits of everyday products and tools. They ran on one node at `a8d34edb`, and again at `72513359`.

Default fills of integers, repeated ocean edges, fixed domains, namesakes, polygons, text in CSV and results that are joined back all passed, and nothing crashed.

Wrong results remained in four kinds: means stamped at their end whose method or bounds are not stated as CF has them; coarse times on tracks or widened to float64;
running totals that nothing marks; and positions outside a stale valid range. A GRIB2 probability also passed for its field. Some harmless names were questioned, among
them NEMO's `time_instant` and ROMS's `dstart`. The other spellings of a mean, and the coarse times, are mended. [The limits](../../docs/limits.md#files-that-can-be-misread) list what is not mended.
