# B62: an entry called `region_name_length` broke the names of regions

**How it showed.** xarray took the entry for a coordinate, and gave each region's name as single letters.

**Found by** reading.

**Cause.** NetCDF-3 keeps names along a dimension of characters, which had that fixed name. A job may not name an entry as any other dimension of its result, and one called `region_name` takes the names' place.

**Fix.** The dimension's name gets underscores until no entry has it.

**Test.** `ResultFileTest.noEntryIsTakenForTheCoordinateOfTheCharactersOfNames`.

**Cost.** None.
