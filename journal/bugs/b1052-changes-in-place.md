# B1052: changes in place were dropped

**Found by** an independent check.

**How it showed.** `m.values[mask] = nan`, `v -= 273.15` in a loop over `data_vars`, and `m[0][0] = 0` changed nothing.

**Cause.** The operators gave a new array, `values` gave a fresh copy, and a slice shared nothing with the whole.

**Fix.** An operator changes the node that all sharers have. A slice of computed values follows the whole and writes to it, while one of stored cells is a copy, as from a file.
The array from `values` is kept with its checksum, and becomes the values if that has changed at the next step. So it lives as long as the lazy array, as xarray's cache does.
A read-only array was the other choice, and would have broken `a = m.values; a[mask] = 0`. A variable of a swath assigns itself to its dataset.

**Tests.** `test_a_change_in_place_is_kept` in `test_one_answer.py`, under `testing/e2e/python`.
