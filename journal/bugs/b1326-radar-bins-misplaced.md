# B1326: a radar's bins were misplaced

**Found by** an independent check.

**How it showed.** With exit 0 and `dropped: 0`, an ODIM sector was spread round the circle, a CfRadial ray with filled angles lay at -9999 degrees, packed angles were used as stored, and km were taken for metres.
Rays between sweeps vanished uncounted, and an ODIM sweep without `undetect` lost its stored 0.

**Cause.** Volumes are opened without decoding, so that their moments stay packed, and the geometry was then used as stored. The rest are xradar's assumptions.

**Fix.** `radar/numbers.py` decodes angles, lengths and times, and xradar gets a plain copy if any differs. Decoding after xradar would not do: it overwrites the units of CfRadial 2, and decodes times itself.
A sector's rays get angles of their own. `startaz` and `stopaz` within 2 degrees or one ray of a whole turn are left alone, since such a sweep is stored from the north wherever it began.

Rays between sweeps are kept, with no `sweep`. Counting them as dropped would have kept 0.4.0's reading, but they have positions and values.
xradar also sorts all rays by time before it cuts out the sweeps, so one missing time gave rays to other sweeps. The copy therefore has one sweep, and each bin carries its number.
CfRadial's unwritten integers were values too, as in [B1329](b1329-unwritten-integers-of-hdf4.md).

Files that are read otherwise now are kept out of earlier datasets (rules 4). Others are not copied, and are read as before. CfRadial 2 is opened once more for the check.

**Test.** `answers/test_stored_numbers.py`.
