# Warming the scanners

## The problem

A node's first job took 35 to 45 times as long as a warm one on eight cores, and one core needed a minute to reach full speed. On 180 machines the mix was begun straight after a restart, and 1,389 of 5,798 jobs failed.
Every chunk of a large job waits for its slowest holder, so one cold node is enough to slow all of them.

## The design

`WarmUp` cuts some 20 MB of made-up grids and swaths, and runs eight everyday jobs on them 120 times, through the scanners, the merge and the packing of blocks. It pauses while the node has a real scan.
A node that starts with data tells the nodes of its site every 5 s to prefer its twins, and each notice lapses after 15 s. The notices also open the connections that its first large job needs.

| question | chosen | otherwise |
|---|---|---|
| On what? | Made-up cells. | Replaying the node's last real scans would give the exact profile. But a federation that was just loaded has none, and a job that killed the node would be run again at its start. |
| How do mergers know? | The node tells them. | A cold node could decline each call. When all nodes are cold, every call would then be made three times. |
| Which nodes? | Those that store 256 MiB, at their start, or in the first lull after they reach that. | All nodes would cost each test and each demo 10 s of processor for every node. With less data, no scan is long. |
| For how long? | A fixed number of rounds, and at most 90 s. Rounds are slow until the compiler has caught up, so the time fits the machine. | Waiting until the compiler is idle never ends on a node that serves other calls. |

Only the chosen ones were built.
