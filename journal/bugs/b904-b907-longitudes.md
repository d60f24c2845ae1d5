# B904 and B907: longitudes past 180, and rings round a pole

Both gave a plausible number with no error. `190 <= lon <= 240` kept nothing, since `lon` runs from -180. A coast from -180 to 180 that
closed on its first corner held 1,144 cells for 7,200, since its closing edge was drawn back across the map.

## `lon` in a job

| option | why not, or why |
|---|---|
| Let `lon` follow the file's labels | A stored position has no labels, a join has two files, and old answers would change. |
| Wrap the number: read 190 as -170 | `lon >= 170 and lon <= 190` would become empty. |
| Refuse only `lon` against a literal | It misses `abs(lon - 200) < 30`, `floor(lon / 10)` in 36 classes, and loop variables. |
| Sample each condition, and refuse one that changes past 180 and is not periodic | General, but it refuses `lon * 0.5 > 128` by accident, and cannot say why. Not built. |
| **Follow `lon` through shifts, scales and `floor`** | Such a formula has its extremes at the ends of the range. A number beyond them is refused. |

For a formula of `lon`, the number must also be one that a longitude within 360 would reach, so `lon * 0.1 < 273.15` is taken.
`lon < 100` on a file from 0 to 360 cannot be told from a job that means it, so it still keeps the west. The Python client knows the labels, and follows them.

The random jobs compared `lon` with 273.15 and 1e300. They now draw `least(lon, 180)`, which has the same values and leaves the seeds' other draws alone.

## An edge of a whole turn

A box from -180 to 180, and Antarctica as atlases draw it, both need such an edge. The first idea was to allow it wherever the ring has a second one,
but a band with one side drawn in detail has only one, and a box that steps from 180 to -180 and back has two. `WholeTurns` allows the edge if it lies
along a pole, or if the ring leaves both its ends along their meridians and keeps to one side of it.

## Earlier snapshots

Both refusals go by the snapshot's format, so a job that was confirmed earlier can still be fetched, and an old version gives its old bits, with a warning.
