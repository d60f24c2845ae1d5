# B41: long tracks made a dataset unreadable

**How it showed.** After 100 acknowledged ingests of 220 kB, each a station's 75 years, even a job of one day was refused for its memory. Neither remedy in the message helped.
With 75 such files, a count of 513,300 cells took minutes.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Each file was one batch, whose record lists its 6,844 periods and takes 880 kB of heap. A job loads the whole record of every batch at its times, and such batches are never compacted.

**Fix.** A batch has at most 64 periods (`Batch.MAX_PERIODS`). The cutter fills its memory as before, and hands over what it has as several batches, in order of time. A day of 100 stations then needs 850 kB.
Flushing at the 65th period would have been one line, but patches do not come in order of time, and files of one place would no longer have shared their pieces.
Loading only a part of a record would have parsed all of it for each part.

By arithmetic, 64 MiB now hold 7,500 tracks at one time. Batches that were stored before this change stay as they are.

**Tests.** `answers/test_long_tracks.py`, and `CutterPropertiesTest`.

**Cost.** Such a file is 107 batches, and so 107 parcels instead of one, four at a time. Between sites 120 ms apart that should add about 5 s to its ingest; it was not timed. An ingest of up to about 250 days is cut as before.
