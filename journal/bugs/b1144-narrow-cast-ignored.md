# B1144: A cast to a shorter float did not round on the nodes

**Found by** an independent check.

**How it showed.** `((x / 7).astype("f4") == x / 7).sum()` was 640 for 107.

**Cause.** The cast was lowered to nothing.

**Fix.** It is Veltkamp's splitting, with a branch for subnormal numbers. An overflow divides by 0, and so is noticed as any infinity is. That test makes such a job dearer. Arithmetic after the cast is float64 on the nodes, as the manual says. `log10`, `log2` and `cbrt` of whole powers were a last bit short too (B1055), and now are whole.

**Test.** `python/test_lowering.py`, `test_the_nodes_round_as_numpy_does` and `test_a_cast_may_overflow`.
