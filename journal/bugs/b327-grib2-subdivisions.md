# B327: GRIB2 in millidegrees was misplaced

**Found** by an independent check. A grid lay at 0.06 N where ecCodes has 60.

**Cause.** The subdivisions counted only beside a basic angle above 0.

**Fix.** A basic angle of 0 stands for 1. An earlier dataset refuses such a file as another grid.

**Test.** `test_a_basic_angle_of_zero_stands_for_one_degree`, in `testing/e2e/answers/test_libraries_meanings.py`.
