# Old versions forgot the job that saved them

`dataset show NAME --snapshot N` gave an empty `made_by` if a later save had replaced that version's. The cells were right, but a tagged version of a
published result no longer said which job and snapshot had made it. [The check of the promises](../../testing/promises/README.md) found that in `saved-results`, seed 6109.
It needs no fault: save one job twice, and show the first version.

A save's commit removed the records of the saves that it covered. The list was also filtered by the snapshot only after it had been reduced to the newest version's saves.

| option | why it was or was not chosen |
|---|---|
| Never remove a record. | A job's text may have 262,144 characters, so an hourly refresh could add 2 GB a year to the catalog. |
| Move replaced records to a table of their own, which expires. | A save that replaces ten years of daily ones would have to write them all in one entry. |
| **Leave records in place, and let each save look at the oldest 16 of its own start.** | A commit reads a bounded number of rows. It removes those that no kept or tagged version reads, so a repeated refresh keeps about a week of records. |

A record that only a save with another start replaced stays until its dataset is dropped. So do later ones, once 16 saves of one start must be kept for tags or for their longer ranges. That costs space alone.
`GarbageCollectionTest` and `test_saves.py` now read replaced saves.
