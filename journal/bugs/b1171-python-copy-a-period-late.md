# B1171: a copy through Python had its means a period late

**Found by** an independent check.

**How it showed.** In 6 of 6 copies of end-stamped means, February's counted in March. Bounds in space were lost too.

**Cause.** Python gave the cells without their bounds, and without any sign that they had some.

**Fix.** Each such coordinate notes which dataset has its bounds, and `ingest/lost_bounds.py` fetches them. Where it cannot, and from a file, end stamps and gaps are asked about. See [the decision](../decisions/bounds-through-python.md).

**Test.** `test_a_copy_through_python_keeps_its_time_bounds` and the two after it, in `python/test_what_files_name.py`.
