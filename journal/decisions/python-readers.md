# Reading archives' formats with Python's libraries

## The problem

Of 17 real files, one of each kind that archives hold, 12 were refused: GRIB1, GRIB2 on Lambert, rotated and satellite grids, MRMS, an xz file, GeoTIFF, HDF4, an HDF-EOS5 track, an ODIM volume and an ICON grid.
Java has no well-kept library for most of them on Maven Central. Python has one for each.

## Options

| option | for | against |
|---|---|---|
| Python reads cells, and ingests them by its own client | No bridge. | Readings, doubts, series checks, `--incremental` and `inspect` exist only in Java, in about 9,000 lines. They would be written twice, or be missing for just the hardest files. |
| Python converts each file to a temporary NetCDF file | The simplest. | Every value is decoded and written before the header can be checked, and an archive's files are opened at least twice. MRMS grows from 0.8 MB to 98 MB. |
| **Python serves arrays over a pipe** | One interpreter of readings. Chunks are decoded only when they are read. A library that crashes ends only its own process. | A copy through a pipe, and a process to start. |

Only the third was built. The first two were ruled out by those counts, not by timing.

For GRIB, Python gives fields and not variables. A series may change its packing from file to file, as ECMWF's did in 2023, and a name must not depend on which library read the file.
So both libraries fill the same `GribField`, and names and stacking are written once. ecCodes's table of parameters is used only where netCDF-Java's has no entry.
A plain GRIB2 file with another packing keeps the Java reader for its headers, and asks ecCodes only for the values. That also covers the fields that turn out too wide only while they are decoded.

Compression, radians, CDO's absolute times and HDF-EOS5's swaths need no library of Python's, and are in Java.

## What we got wrong

- **ecCodes's positions do not always follow the scanning mode.** For a view from space they run from the north-west whatever the flags say, while the values keep the file's order. Taken together, a real Meteosat image
  was upside down. We found this by drawing it over coastlines. Positions of projected grids in any but the usual order now come from pyproj, and the tests work them out from the definition.
- **That image is still mirrored.** Its header says that rows run westward, and the coasts and a caption in it show that they run eastward. We follow the header, since nothing else in the bytes says otherwise.
- **A reduced grid read as all missing.** The code that stacks fields assumed that a grid has two dimensions, found no field under its key, and took that for an unwritten chunk. `inspect` looked right. Only a test of values showed it.
- **xradar passes over ODIM's `astart`**, which turns a real Australian volume by half a degree, or 1.3 km at 150 km. We add it.
- **ecCodes passes over a message whose first bytes are damaged.** The reader checks what lies between messages.
