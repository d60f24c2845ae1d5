# B145: a quantile that lacked a tile outlasted its timeout

**How it showed.** All six holders of a tile were dead, and the load was about 220 on 32 cores. A quantile with `halo: exchange` and `--timeout 15s` showed 3% from 37 s on, and ended at 77 s, where the check allows 25 s after the last progress.
It exited with 3, named the trixels, and left its output alone. Two other jobs over that tile gave up after 21 s.

**Found by** [the promise check](../measurements/promise-checks.md): `replaced-batch`, with seed 4301. It breaks P38.

**Cause.** Not known. A client that is short of processor time allows 15 s of grace, which explains 30 s of the 40. The check cannot see progress of under 1%, so the job may have been scanning its other tiles.

**Not fixed,** and not brought about again, so it has no test. The scenario passed with seed 4101.

**Fixed later.** Asking in vain for the tile's halo gave signs of progress: see [one loop for the merger](../decisions/merge-attempts.md).
