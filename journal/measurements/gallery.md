# The gallery, and the tutorial as a new user

An independent check wrote [eleven analyses](../../docs/guide/gallery.md) in Python, and compared each with xarray, xclim or scipy to ten digits. Ten agreed at once.

The share of rain on very wet days did not. With 513 wet days, for example, the 95th percentile is exactly one day's own value. numpy's formula gave 15.146281242370604 and ours 15.146281242370605, so that day
was above one threshold and not above the other. Five of 384 cells differed so. We first gave only xclim a margin, and the results still differed. With the same margin on both sides they agree, and the page says why it is there.

The same check read the reference against the definitions of analyses. Its formulas were right, but like the nodes it refused a stage on a curvilinear grid, which has since been built, and a stage whose region picks both ends of a regional grid.
It has no units, names or limits on temporary space; end-to-end tests check those by hand.

The tutorial was then run twice in Jupyter, in a new Python environment, with a wheel that was built from the unpacked release archive. That archive's launcher installed its readers and loaded 18 real files:
GRIB of both editions, HDF4, HDF-EOS5, GeoTIFF, two radar volumes, an unstructured grid, an ensemble and a compressed file among them. Only the GeoTIFF needed an option, `--timeless`. Each then answered jobs from Python,
whose values were only checked for being plausible. One shortcoming showed: a swath's extent goes round whole tiles, so a radar in Belgium is said to cover 24 to 68 degrees north.
