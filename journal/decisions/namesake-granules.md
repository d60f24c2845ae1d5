# Granules that only share a name

Sentinel-3 names each product's folder, and calls every file in it the same. The second day's ingest replaced the first, and 3 of 6
cells were left. Such a granule is now refused if its span of times does not meet the stored one's.

Adding the folder or the first time to a granule's name would have needed no refusal. But a reprocessed granule, which comes in another
folder and may begin a second later, would then be counted twice.

The check could run in the catalog's state machine, as that of experiments does. That needs a new field in the log, and so would not
hold until an upgrade is finalized. It runs on the ingest's coordinator instead, against a replica that may be behind. That is safe
because a commit already fails if it would replace anything newer than the version that was seen, and the check is then repeated.
The spans were in the batches' records all along, so granules that were stored earlier are protected too.
