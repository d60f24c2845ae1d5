# B422: an export forgot its dataset's constants

**Found** by an independent check. Member 2's export replaced member 1, whose dataset refused member 2's own file.

**Cause.** An export kept the schema's scalar coordinates, but not the reading's constants.

**Fix.** It has them in `trixel_constants`. They are compared at an ingest, and pass to a dataset that is made from it. [Descriptions](../decisions/replacing-by-description.md) guard the whole kind.

**Test.** `test_an_export_keeps_its_dataset_s_constants`, in `testing/e2e/answers/test_descriptions.py`.
