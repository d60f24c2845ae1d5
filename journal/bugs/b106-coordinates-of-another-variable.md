# B106: a variable was given another's lead time, time or positions

**How it showed.** All with exit 0. A variable got the first `forecast_period` in the file, though it listed another or none. In Zarr it got the time of a sibling group. One that listed no positions
got those of a sibling group, the spacecraft or a pierce point, if its own `lat` had only the units `degrees`.

**Found by** an independent tester of the clients.

**Cause.** The lead time was not sought among those that the variable lists. A standard name or better units counted for more than nearness, and an array that is merely called `lat` was no rival.

**Fix.** A listed lead time comes first, and one of other variables is refused. An array never serves if it is unlisted and has a nearer namesake along the same dimensions. An unlisted position is refused beside one called `lat`.

**Tests.** `answers/test_own_coordinates.py`. They state what is expected outright, since the reference finds coordinates for the whole file and not for each variable.

**Cost.** Such files need `--time`, or `--latitude` and `--longitude`, even where the guess was right.
