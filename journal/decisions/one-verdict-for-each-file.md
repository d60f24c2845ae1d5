# One verdict for each file of a load

Nine bugs had one cause: the listing, the survey and the mosaic could each drop a file before any guard saw it, and the survey edited its lists as it went.
[B201](../bugs/b201-keep-last-namesakes.md) lost 8 of 12 cells that way.

Now the listing drops nothing, and `Strays` alone says what may be passed over. `ArchiveSurvey` only gathers facts, and derives every verdict from them afresh.
An incremental load asks it again until nothing is left. `--keep-last` means what ingesting the files one after another would.

| option | why not |
|---|---|
| Send the losers too, and let the node choose. | It changes the protocol, and sends cells that nobody keeps. |
| Read every winner through before it displaces a file. | An archive whose files all overlap by a step would be read twice. |
| Refuse `--keep-last` for granules. | A corrected granule in a later folder has one clear meaning. |

The costs were not timed. Units that files share are read once more, and files that share any have their headers read even when they are skipped.
Each file's first bytes are read for its fingerprint, to see whether it is a TIFF.

`test_load_outcomes.py` holds seeded sequences of loads to a plain model.
