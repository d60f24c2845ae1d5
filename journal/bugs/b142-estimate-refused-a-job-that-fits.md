# B142: the estimate of a join's lists of steps refused a job that fits

**How it showed.** On 4 x 1, a grid had 1,440 steps in one bucket, and 4 in the only one that a track was in. Their `trixel` join was estimated at 259 kB, and so refused at a limit of 150 kB. It sends 24 kB.

**Found by** an independent tester of [B39's last fix](b39-single-cells-crossed.md#the-lists-of-steps), which caused it.

**Cause.** The mean requests of a bucket were multiplied by all the job's steps, as if each bucket had equally many.

**Fix.** `CrossSiteEstimator` samples up to 16 buckets, and multiplies each one's requests by its own steps, which it reads from the batches' records. Every other bucket counts as the median of those, so that one with many steps cannot inflate the rest.
For nine of the tester's joins, what crossed is now 0.8 to 2.5 times the estimate. A tenth, with no partner in its time, sent 3 kB where next to nothing was foreseen.

**Test.** `faults/test_estimates.py`: `test_the_estimate_weighs_each_bucket_by_its_own_steps`.

**Cost.** Up to 32 records are read again for each sampled bucket, and the job's tiles are listed once more. In a job of over 16 buckets, the lists are underestimated if most buckets have none. The limit at the senders then stops it.
