# B210: `--incremental` missed a change to a TIFF's sidecar

An independent check found it. A corrected scale was skipped, and the mean stayed 20 for 5.

**Cause.** The fingerprint covered only the named file.

**Fix.** It covers the files that GDAL reads beside a TIFF. A file without any keeps its fingerprint.

**Test.** `test_load_outcomes.py`: `test_a_changed_sidecar_is_a_changed_file`.
