# How answers are checked

**Problem.** A missing halo cell or a wrong tie gives an answer that looks fine. A test that shares code or ideas with
the system shares its mistakes, and a tolerance hides small ones.

**Choice.** A [reference](../../testing/reference/README.md) written from the specification alone, and
[black-box tests](../../testing/e2e/README.md) that compare with it bit for bit. It has no tiles or halos, and it adds up in
unbounded integers, so it has no rounding to argue about. On a shared machine it joined 4.1 million driving cells by
`match: cell` and took their means by degree in 1.4 s, which is quick enough; no faster design was tried.

**fdlibm.** The specification asks for `StrictMath`'s bits. Calling a JVM would have made the reference depend on the
very code that the system uses, so the five functions are ported. On 360,000 inputs each (huge, subnormal, near 1,
near multiples of pi / 2) the port differed from Java 25 in none. 360 of those rows are kept as a test.

**Do the random jobs find anything?** Uniform random points almost never tie or touch an edge, so the test data
crowds on a lattice round poles, trixel corners and midnights. To see whether that works, one rule at a time was
broken in a copy of the reference, and 72 random jobs (seed 1; 24 each of `cell`, `nearest` and `radius`) were rerun:

| rule broken | jobs whose answer changed |
|---|---|
| "within R" excludes R | 5 |
| `within` excludes its earlier end | 4 |
| a tie goes to the later time; higher latitude; higher longitude | 5; 2; 7 |
| a tie goes to the later granule name; later index | 2; 3 |
| an extent owns its north edge | 4 |
| a polygon's edge goes west | 9 |
| a region includes its north edge | 5 |
| the equator goes south | 6 |
| time bounds include their end | 1 |

All twelve were caught, but some narrowly, so ties, extents and bounds have directed tests as well.

**Wrong guess.** The HTM test vectors have ten decimals. Rounded to microdegrees first, a point can move to the next
trixel (one did at level 19), so that test gives the descent the unrounded point.
