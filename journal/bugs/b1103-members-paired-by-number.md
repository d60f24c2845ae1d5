# B1103: members and leads of release 0.3.0's datasets paired by their numbers

**Found by** an independent check.

**How it showed.** Two ensembles with equal members in other orders differed by 21. Leads of 12 hours met leads of 12 days.

**Cause.** Where the catalog has only a digest of the labels, or only units, the coordinate was bare numbers.

**Fix.** The coordinate carries the digest or the units. Units are converted before xarray aligns. Other digests, and units of another quantity, are refused, as the nodes refuse them.

**Test.** `test_members_and_leads_of_release_0_3_pair_by_what_is_known_of_them`, in `python/test_true_labels.py`.
