# B429: GRIB of another origin replaced a step

**Found** by an independent check. Another centre's, model's, reanalysis's or experiment's field replaced the stored one without `--replace`.

**Cause.** A field's description had only its type of process and its run.

**Fix.** Both readers give `origin`: centre, sub-centre, processes, production status, and ECMWF's class, stream and version. It costs a `--replace` for ERA5 over ERA5T.

**Test.** `test_grib_of_another_origin_does_not_replace`.
