# How a step remembers its forecast run

A file of several runs was described by its set of lead times, so that next week's overlapping download could replace it. Runs from another hour have the same set, and replaced it too ([B1327](../bugs/b1327-noon-runs-replaced-midnight-runs.md)).
Only the last option was built. The others were rejected from the code, with no measurement.

| Option | Outcome |
|---|---|
| Describe the set of starts | An overlapping download of the same runs would need `--replace`. |
| Describe the hours of the day at which runs start | Runs on alternate days, with leads of 48 hours, would still be alike. |
| A description for each step | Exact, but it changes the ingest's protocol, its parts, mosaics and the survey of an archive. |
| A code of the runs, looked up by the step's time | `--stamps` and `--round-times` move a step away from the time that its file gives. |
| **A code of the runs, compared wherever two files overlap** | No change to any message. A century of daily runs is 55 letters. |

The cost is a `--replace` too many in three cases: the files differ in a stretch that is no longer stored, they have over 200,000 runs, or their runs are so irregular (about 35 stretches) that the code is abbreviated. The same file always fits.

**Steps of 0.4.0** lack the new facts, and their own files must still replace them. So the new facts count only if the stored description has one.
They also have a limit of size of their own. Within the old limit they would push other facts into the checksum of the excess, and a large file would no longer fit itself.
Nodes of 0.4.0 compare them as plain facts, so until the nodes are upgraded a new client needs `--replace` for such a file.

**ECMWF's labels.** Two libraries read edition 2, and must use the same words. They give the local section's bytes, which also covers definitions that we do not know. Definitions 11 and 36 are left out, since they change within a series.
Only ecCodes reads edition 1, whose labels are named keys.
