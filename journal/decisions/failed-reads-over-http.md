# Failed reads over HTTP

In Zarr, an absent chunk means missing values. GDAL and zarr-python 2 take a chunk at a dead node for an absent one (B293, B296).
A dead node sends nothing, so only what the reader was told when it opened the result can help.

| option | outcome |
|---|---|
| No fill value | Not tried. By their source, GDAL gives zeros and zarr-python 2 gives memory that was never written, which is worse. |
| The store as one ZIP file, read by ranges | Not tried. Both readers still open each chunk, and it is a failed opening that they take for absence. |
| A GeoTIFF for each entry, with a band for each map and a strip for each row | Built, and it failed. With the node killed, GDAL 3.10 gave 64,800 of 64,800 values as missing in each of five bands. It fetches the table of strips late, and seems to take a strip whose size it could not read for an empty one. |
| **A GeoTIFF for each map, with one strip** | Chosen. All offsets are in the header, which opening reads. With the node killed, each read is an error. |
| **Refuse zarr-python 2** | Chosen. It passes over any `OSError`, whatever the address. It checks the version in the consolidated copy of `.zgroup`, which zarr-python 3 and GDAL ignore, and prints it, so that carries the message. |
| Refuse GDAL's Zarr driver too | Not done. Earlier releases promise that GDAL opens the store itself. The documents no longer offer it, and the fault is a known issue. |

## What it costs

- The GeoTIFF is uncompressed, at 8 bytes a value, since its offsets must be known before the job has run. Its first rows follow the header, so GDAL waits for those when it opens the file.
- Programs on zarr-python 2 must upgrade, or use the package `trixel`.
- The consolidated copy of `.zgroup` is not what the specification asks for, so another strict reader may be refused too. It then gets an error, and no wrong values.
