# A corrected reading does not join the former one

Release 0.3 reads some files otherwise than 0.2 did. A dataset whose months were a month early would take the next month in its right place, and have a gap that nobody sees.

| option | why not |
|---|---|
| Go on reading such files wrongly for earlier datasets | It stores more wrong cells, and keeps every fault in the code. |
| Close all earlier datasets | Nearly all were read rightly. |
| Raise the reading's version | A client of 0.2 would refuse every new dataset while an upgrade lasts. |

So a reader marks an array that 0.2 misread, with the words for it, and a new dataset notes `rules=2` among what was found. `FormerReadings` refuses a marked array in a dataset without that note.
It cannot know whether the dataset holds such a file, so `--ignore former-reading` lets the user say that it does not.

Two changes are not marked, since the mark would close many sound datasets: unwritten doubles in netCDF-C's Zarr, and the float32 scale of such a store, which moves a value by under one part in ten million of its packing.
A client of 0.2 still misreads these files, in any dataset.
