# B37: frozen nodes stretched the timeout

**How it showed.** A job was submitted at a site that then froze. At another, which lacked some tiles, `result --timeout 5s` failed after 16 s.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** The coordinator asked the frozen mergers one after another, for 3 s each and outside the timeout. Its own merge then began the timeout anew, and at its end still waited for the frozen holders that it had last asked.
The client restarted its timer whenever a node was slow to fail.

**Fix.** After one silent merger, `ChunkDispatcher` merges the chunk at the coordinator. When the timeout is over, `ScatterGather` abandons its calls to nodes that were suspect when it asked them, and still are.
Whatever else adds up is bounded by [the client's one timer](b36-merge-memory-no-timeout.md), which no failover restarts. The same command now fails after 9 s: its start, 3 s until the tiles that are left have been merged, and then 5 s without progress.

An independent tester found that it still took 12 s in two runs of three. The fetch of a submitted job first tries to compute the chunk ahead, with no timeout. If the frozen holders were not yet suspect,
that try waited 3 s for them, and only then did the fetch's own merge begin the timeout. Now that merge first awaits a tile that the try lacked, for what is left of the timeout. If the tile comes back, it is scanned twice.

**Tests.** `ChunkDispatcherTest`, `ScatterGatherTest`, `JobTimeoutTest`, `StalledMergeTest`, `faults/test_timeouts.py`. The last allowed 12 s, which a busy machine could exceed by starting the client slowly, or by stretching the wait for a ping.
It now allows 11 s from when the node has the call, times the slowness that it measures meanwhile. At any speed, it checks that only one frozen merger was awaited.

**Cost.** Until a frozen merger is suspect, its chunks go to the coordinator instead of the next merger. A timeout of a few seconds no longer outlasts several frozen nodes in a row. Speed was not measured.
