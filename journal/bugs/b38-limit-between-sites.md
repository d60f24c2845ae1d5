# B38: a submitted job ignored the limit on bytes between sites

**How it showed.** A submitted job with an exchanged halo lost two of its site's three nodes. It sent 200 MB across under a limit of 5 MB. With the nodes back, every fetch was refused.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** The only check was in `ResultDelivery`, on the counts that had come back with replies. Computing ahead has no delivery, each coordinator began at zero, and each
fetch replayed the bytes that had already crossed, and refused the result for them.

**Fix.** The sender checks, before the bytes leave. Each node keeps a `JobTrafficLedger` by the job's id, whatever call or coordinator it works for. Before it sends more than
its share of a tenth of the limit, it adds up all nodes' ledgers, and refuses the message if the sum would pass the limit. Nothing is refused for bytes that have already crossed, so
a fetch that needs no link succeeds. For the same reason whatever crosses by choice gives way: a chunk that its home site may not send is merged where it is fetched, a hedged
request that does not fit is dropped, and a submitted job's scans are never spread over sites.

A budget that the coordinator hands out would be exact, but dies with the coordinator. One in the catalog would stop a site that is cut off from delivering a confirmed job.

**Tests.** `faults/test_bytes_between_sites.py`: `test_a_submitted_job_that_fails_over_keeps_to_the_limit`. `JobTrafficLedgerTest`.

**Cost.** A new call between nodes, `ReportTraffic`, and the job's id in `Extract`, so all nodes must be upgraded together. With 15 nodes and the default limit, a sender waits for one round
trip between sites for each 115 MB, or for two seconds if a node has just frozen. A small submitted job with costly joins runs at one site only. Neither was timed.
The limit can be passed by a tenth. The ledgers are in memory, and hold the last 4,096 jobs.
