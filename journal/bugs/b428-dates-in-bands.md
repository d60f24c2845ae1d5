# B428: A date in a band's description split a TIFF series

**Found** by an independent check. "Rainfall 16 January 2020" was refused as another quantity than "Rainfall 15 January 2020".

**Cause.** The pattern of dates lacked a day before a month's name, and a day of the year with a word.

**Fix.** It has those, days after the month, weeks and times of day. A bare number just before a month is taken for its day, unless it ends a word, as in `SPI-3`.

**Test.** `test_a_band_s_quantity_loses_only_its_date`.
