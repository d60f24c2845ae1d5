# Marks, repeats and the edges of maps

An independent check found three ordinary kinds of file that gave wrong numbers with no error, and two that were refused. Each followed a documented rule.

## Marks in the other precision

A model wrote float64, but passed its fill of 1e30 through float32. The mean was 5e29 for 0.5.

| option | outcome |
|---|---|
| Compare values and marks as float32 | It hides half a billion doubles round each mark, and every tiny number if the mark is 0. |
| Hide whatever is huge | It guesses, and misses -999.9. |
| Hide one twin of each mark: its float32, or if it is one, its shortest decimal | Chosen. Those are the two numbers that a conversion can make. |

The ends of a valid range get the same twins, as valid values. NetCDF's default fill now counts beside a fill of NaN, which xarray adds to every float.
That would have broken exports, whose fill is NaN and whose values may be anything, so their reading turns it off.
In memory only the twins are hidden: a value that equals the mark as written was put there after xarray had masked it.

Flags among measurements and a `missing_value` in unpacked units have two meanings each, so they are doubts. Attributes alone would question every packed file with a float mark,
so a doubt needs cells that show it. Bounds that nothing links are one more sign of end stamps. Using them outright would change the timing of files that earlier datasets hold rightly.

## Repeated cells

Only whole outer lines were tried, so longitudes from 20 to 420 counted 36 degrees twice. The reading must fix which cells go, since the grid's digest covers them.

| option | outcome |
|---|---|
| List the cells | An ocean whose land blocks all lie at one position has hundreds of thousands. |
| Drop each later cell of a position | It cannot express a halo that is masked where its twin has values. |
| That word, with a compressed bit for each exception | Chosen. Whole lines still go first, so grids that were read rightly keep their reading and digest. |

A set of all positions would not fit in the command's heap for a large image, so two Bloom filters find the candidates, in the two passes that the outer lines took already.

## Pixels off the Earth

Equal Earth's inverse wraps its corners onto the Earth. Now each position is projected again. On 100,000 random points of each of 17 projections, PROJ's round trip erred by 1.3 m at most (van der Grinten), so 10 m are allowed.
An 18th, the polyconic, failed to return for half of the globe, far from its meridian; such pixels have no sound position either.

The plain test would drop half of a Mercator map of the Pacific, whose x runs on past 180 degrees. So on a cylinder a wrapped pixel stays, unless the map has its place elsewhere.
What is off the Earth reaches to the edge of the plane, so only a block whose outline fails is tested whole, and a regional map pays for its outline alone.

Mappings that Java cannot compute go to PROJ, as WKT or as a string that Java builds. pyproj's `from_cf` was not used, since it takes 0 for an absent origin and passes over some scale factors.

## Earlier datasets and clients

New datasets note `rules=3`. The decoder counts the numbers that release 0.3 judged otherwise, and a dataset without that note refuses a file that has one, [as before](../decisions/former-readings.md).
A test of attributes would have closed every dataset of xarray's files. A map that lost pixels has another digest, and is refused. An earlier grid goes on with its own repeats, which mixes nothing.

Release 0.3's command refuses a new dataset whose sample it would have misread: by the digest, by an entry that it does not know, or by the reading's version, 2.
Version 2 for every dataset would have stopped that command during an upgrade. So it can still misread a later file whose sample was clean, and its Python client any array.
