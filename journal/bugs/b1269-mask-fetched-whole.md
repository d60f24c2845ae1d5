# B1269: After `isel`, a matched mask was fetched whole

**Found by** an independent check.

**How it showed.** `x.where(cloud.match_cell(x) < 500)` brought 1.6 million cells to the client before any `compute()`, past a `max_cell_bytes` of 1 MB.

**Cause.** A match on an everyday array was unshaped, on a stage, and had to be computed to meet its own driver.

**Fix.** A match is a source of the graph, on stored cells that have its driver's labels. `Lowering.on_cells` gives other unreduced values as formulas of cells, so `tx` keys need no stage either.

**Test.** `python/test_lowering.py`, `test_a_match_after_any_step_stays_on_the_nodes` and `test_a_formula_is_grouped_by_boxes_with_no_stage`.
