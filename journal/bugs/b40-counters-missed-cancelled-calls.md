# B40: the byte counters left out cancelled calls

**How it showed.** A job by fine trixels at a site that lacked holders reported 50 MB where 85 to 98 had crossed, and so passed its limit with exit 0.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Counts travelled only on replies. When a chunk was halved, a hedged request lost or a node died, the replies on their way were dropped, and their counts with them.

**Fix.** Each node also records in its [ledger](b38-limit-between-sites.md) what it has sent, and what it has received from other sites. A call that is broken off or retried marks the
job's counts as having gaps, and so does a download that is resumed. The coordinator then ends with a tally of all ledgers, in which receivers stand in for a sender that has died.
The part of a reply that was not yet sent when its call was cancelled is taken back.

**Tests.** `faults/test_bytes_between_sites.py`: `test_the_counters_agree_with_the_links_for_every_kind_of_job_that_fails_over`, to 5%. `JobTrafficLedgerTest`.
The job that showed the bug counted 100.9 MB in one run, and the links 99.8.

**Cost.** A job with a retry, and a submitted one that is fetched before it is computed, end one round trip between sites later; two seconds later if a node has frozen unnoticed. This was not timed.
The protocol has three new fields, which an older client ignores. After a tally the counters include the job's earlier fetches. They also include what was in the sockets
of a node that died: 1.3 MB in one run.
A tally may open connections, whose handshakes are not counted.

**This is not the megabyte that no job counted (S11).** That came while jobs' counters were 0, and three more tries on 3 x 5 nodes did not show it. They did show that a new connection between sites costs
12 kB of handshake, and that a restarted site's nodes open about 200 of them, in bursts of up to 0.9 MB a second. So 60 to 85 new connections would explain it, and they are no job's bytes.
What would open so many later on is not known. The checks of a slow node's neighbours are one guess.

**Afterwards,** `faults/test_lost_nodes.py` showed that the tally after a retry within one site sent 480 bytes to the others. A job that was run from one site now asks that site first, and the rest only if something has crossed.
