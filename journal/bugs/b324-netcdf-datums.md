# B324: NetCDF on another datum was misplaced

**Found** by an independent check. A map in Belgian Lambert 72 lay 114 m from its GeoTIFF.

**Cause.** A grid mapping's datum was never read.

**Fix.** `DatumShift` has PROJ move the positions, by the rule for TIFFs, for projected and geographic axes alike. The commonest datums near WGS 84 are known by name, so they still need no Python. Earlier datasets [refuse such files](../decisions/former-readings.md).

**Test.** `test_netcdf_on_another_datum_lies_where_proj_puts_it`, in `testing/e2e/answers/test_libraries_meanings.py`.
