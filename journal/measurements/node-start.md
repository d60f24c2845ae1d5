# From a node's start until it is ready

## The problem

In [the chaos test on four cores](critical-path.md) a node gets about 0.14 of a core, and took 24 to 83 s to start. So we counted its processor seconds, by thread.

| one start, until ready | s |
|---|---|
| A rolled-back voter without data (profiled): the JVM and the main thread; compilers; calls and handshakes; the rest | 1.4; 1.9; 1.3; 0.6 |
| A rolled-back voter with a chaos run's data | 8.2 to 10.9, of which upkeep's own threads took 1.6 to 2.1 |
| Each of 15 nodes that start together, without data | 11.0, of which calls took 4.7 |

Two things that readiness does not need stood out. Upkeep began at once, on the old catalog. And every node that waited for a founding or a leader asked all 14 others, several times a second.
Together they made a **congestive collapse**: a chaos run's 16 nodes, restarted on two cores, were not ready after 5 minutes, and had abandoned 2,843 handshakes.

## What we changed

| change | why this way |
|---|---|
| A waiting node polls three peers, as in gossip, and surveys all only when one has news (`Peers.sampleHasNews`). | Every decision still rests on a full survey. Longer pauses [had gained nothing](node-warm-up.md#what-failed). |
| Repair, scrubbing and sweeping wait until the node is ready, but at most 15 s, or 45 s on a starved machine, and not on a full disk (`UpkeepHold`). | We first held only while `LocalHealth` said starved. It often does not in a process's first seconds, and the start still took 9.6 s. |
| The build unpacks RocksDB's library. | Each start inflated 17 MB, which was 2 to 3% of it. |

## Every run

On 4 pinned cores of a busy machine, without clients. "Polling" includes the change to RocksDB.

| | before | polling | polling and the hold |
|---|---|---|---|
| Founding 15 nodes, s | 31 to 46 in earlier chaos runs | 30 | not run |
| Restarting a chaos run's 16 nodes, s | not ready in 54, with a profiler | **no leader in 70** | 46; and 56 with the first hold |
| A rolled-back voter's processor seconds | not run | 10.9, 8.2 | 6.8, 5.3 |

No whole chaos run was made with these changes alone. The hold partly moves work to after `start-node` returns: only the survey of the old catalog is saved.

## Left to do

- An empty node still needs about 5 s, a third of it in the compilers. Without the cache's early compilation (`-XX:-AOTReplayTraining`) it needed more until it listened: 2.4 s for 1.9.
- Netty's loading of Bouncy Castle, the configuration's YAML and the dealing of first holders take about 0.1 s each.
- All 15 voters stand in the first election, which takes up to 210 handshakes and about 7 s.
- We expected to gain by copying the state to a rolled-back node, but the test's node lacks only about 100 entries.
- Where only a few peers know the leader, polling finds one later than a survey would.
