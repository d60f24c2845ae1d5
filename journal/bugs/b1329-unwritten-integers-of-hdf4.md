# B1329: HDF4's unwritten integers were stored as values

**Found by** an independent check.

**How it showed.** Half of an int16 array was 10 and half was never written. The mean was -16378.5.

**Cause.** Default fills of integers were applied only to NetCDF.

**Fix.** The reader names the library's fill, and `DefaultFills` applies NetCDF's exceptions for valid ranges and flags.
An earlier dataset refuses a file only if that number is really met, or it would refuse every file with such an array.

The first plan hid the unsigned fills always. But 32769 lies amid uint16, so a product that uses the whole range would lose real cells, and the file does not record which cells were written.
So it is a value if the array has others as high, unless it fills a whole line. That errs for a small unwritten patch among high values, and for a flag of 0x8001 that no attribute declares and no other high flag accompanies.
It costs one more reading of each unsigned array that has no `_FillValue`, when the file is opened.

**Tests.** Those with `hdf4` in their names, in `answers/test_stored_numbers.py`.
