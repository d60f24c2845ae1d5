# B207: `--incremental` skipped files whose cells were lost

An independent check found it. With every copy gone, the documented mend did nothing.

**Cause.** Only the catalog was asked.

**Fix.** The node also lists the units of batches with a piece that no node can show. Completeness proofs clear most slots at once, as after a recovery. It costs a call to each node for a page of 50,000 units. While all of a piece's holders are down, its files are stored again.

**Test.** `test_load_outcomes.py`: `test_a_file_whose_cells_are_lost_is_stored_again`.
