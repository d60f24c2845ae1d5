# B397: `cluster up` waited five minutes for a lost catalog

Found by an independent check.

**How it showed.** Two nodes of three lost their disks while the third kept running. `up` did not exit after its 45 s.

**Cause.** `up` looked for a leader only if a node held pieces, and the survivor had held none when it started. Besides, a node stays ready after the catalog is lost, which `StartupMonitor` took for a leader.

**Fix.** It also looks if a node was serving already. Readiness proves a leader only for a node that has just started. Otherwise the catalog must answer.

**Test.** `test_cluster_up_does_not_take_a_survivor_that_kept_running_for_a_leader`.
