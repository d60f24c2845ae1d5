# B317: a TIFF of another quantity joined a series

**Found** by an independent check. Files with swapped bands, other units or another member were all stored.

**Cause.** Bands were known only by number. Units in the file's tags were not the band's, and tags with a `#` were dropped.

**Fix.** The reader hands those over as asides, which tell series apart and change no cell. A band's description, less any date, is a scalar coordinate. [Descriptions](../decisions/replacing-by-description.md) guard the whole kind.

**Test.** `test_a_tiff_of_another_quantity_joins_no_series`, in `testing/e2e/answers/test_descriptions.py`.
