# B1323: a granule replaced its namesake of the day before

**Found by** an independent check.

**How it showed.** Daily files all named `track.nc` ran from 00:00 to 24:00, both included. Each replaced the one before, and 25 cells of 125 were left.

**Cause.** A namesake was refused only if the two spans did not meet at all.

**Fix.** They must share a tenth of the shorter span, which `Granule.mayBeNewEdition` decides for the node and for the command. This is stricter than the specification, by which one shared instant is enough, and a test had pinned that.

| rule | verdict |
|---|---|
| The new span holds the stored one | A reprocessed orbit that begins a second later would be refused. |
| They share more than an instant | Orbits repeat a few scans. |
| They share a tenth | Chosen. Repeated scans are a few percent, and a new edition shares nearly all. |

A rolling file, such as the last 24 hours under one name, still replaces its last edition. That is what its name asks for.

**Test.** `test_a_granule_replaces_only_one_whose_times_it_meets`.
