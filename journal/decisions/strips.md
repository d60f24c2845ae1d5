# Strips: piece format 5, and rows from frames

The row engine needs a source of rows for every piece, and smooth fields need fewer bytes. Format 5 has one new kind of block, *strips*, which hold a smooth field as errors from the row above.
It is written only with `-Dtrixel.strips=true`. `docs/storage-format.md` has the bytes, and [the track's page](row-engine-track.md) the prototype that it came from.
