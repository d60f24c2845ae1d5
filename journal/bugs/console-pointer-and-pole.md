# The console's pointer on a skewed grid, and the cell at a pole

The map painted each curvilinear cell as a parallelogram, but the pointer read the nearest centre. On a skewed grid that is often a neighbour's.
The pointer now tests the very rings that are painted, after a pass over their boxes, which take 32 bytes a cell. A hidden canvas with a colour for each cell
would need no geometry, but a canvas blends the edges of a path, and a blended id is some other cell's.

A cell's corners were joined in the plane of longitude and latitude, so the cell round a pole had no area. Edges now follow great circles, by the code that draws
trixels, and a ring whose longitudes end a turn from where they began is closed through its pole.

Still open: the list of jobs has no time, dataset or text, the tile map does not say that a node is down, and no test reaches the console over TLS.
