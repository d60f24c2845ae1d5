# Restarting every node at once

## The problem

[On 180 machines of one core](../measurements/ten-years-on-180.md) that took five minutes. The catalog answered after 80 to 110 s, and 130 nodes then stayed "catching up", though they were idle.

## The roofline

Six voters, each on a core of its own, join 6 s after their start, with 4 to 5 s of processor time each. Three nodes of one site take 4 s. TLS is native and has elliptic keys already,
and was 3% of a real voter's samples outside its compilers. So the aim of 10 s leaves no room for anything but the election, and the work was to find what else the voters did.

## The causes

Each node now logs how long the stages of its joining took. With profiles of three voters, that showed these, in turn.

| cause | evidence | remedy |
|---|---|---|
| The scanners' warm-up began at once, and dialled the node's whole site every 5 s. | 8,768 connections missed their 12 s within ten seconds. Voters' cores were full for three to four minutes. | It waits until the node has joined, and tells its site twice in all, three nodes at a time. [Scans have a low priority](thread-priorities.md). |
| A node was ready only if its registration came back within 3 s. Otherwise it sent another, though the first had been applied. | By reading: 165 nodes offered 55 entries a second for as long as the leader was slow, which kept it slow. `SlowRegistrationTest` has the case. | A node is ready once its replica has the registration. The leader merges up to 128 in an entry (`SharedRegistrations`). |
| Ratis replayed the log from the last checkpoint, up to 20,000 entries, before a leader took writes. The replica had them all, and only compared them. | 17 to 24% of a voter's core, without the compiling that it caused. "Registering" took 20 to 39 s, and ended for all in the same second. | A checkpoint every 500 entries. It costs a sync of the replica and of a small file. |
| A node without a seat asked all 15 voters if three did not answer in a second, and polled several times a second. | Voters took 15 s to hear from half of each other. | For its first 30 s it polls one voter once a second until there is a leader, and then asks at most five. Later it asks all only at every fifth failure. |

The last remedy has a price. A node that restarts while three of the five voters that it asks are dead, in a federation of over 30 nodes, joins half a minute or more later.

## Measurements

One run each, on the 180 machines, with 9 GB a node.

| | until most had joined, s |
|---|---|
| Before | about 300 |
| The first two remedies, which were not timed apart | 55, and 41 |
| All four, but on logs whose checkpoints an earlier build had taken | 35 to 40 |
| All four, with the compilers no longer at a low priority | **10** |

The times are from when each node listened, a few seconds after its start. In the last run the slowest of 162 logs showed 18 s, and `status` found all caught up after 36 s.
We did not find out how that rest divides among the scan of pieces, the sweep, the warm-up and `status` itself.

## What failed

- We first blamed the scan of pieces for the minutes of "catching up". It takes under 2 s of a core.
- On one voter, 17% of the core went to the quick compiler's choice of its next task, which matches every queued method against our `CompileThresholdScaling` commands.
  Without those commands, a local node's compiler took the same 4.3 s, and the vector loops took over after 26 to 30 s and not 5 to 10. They stay.
- Founding 999 catalogs on one machine (`LargeFoundingTest`) failed again, at a load average over 120: the voters were not ready in 90 s. That was before the last two remedies.
- **Two of eight foundings of 180 catalogs stalled**, with all four remedies, on ten cores at load averages of 75 to 105. In one the first voter was not ready in 90 s, though Ratis had started.
  In the other the voters were ready and every node had the bootstrap, but a site was not ready 50 s later, and no file was being written. Neither had the logs that would show why, so the cause may be in
  these changes, in older code or in the benchmark. The other six were founded in 6 to 12 s, and restarted in 3 to 9 s.

## Judging other nodes

- **A dead rack.** [Three late neighbours](gateways.md#false-suspicions-on-one-core-machines) made a node doubt itself, and wait up to 20 s. It now does so only if they are over a quarter of its site, or most of the six that it pings as a control.
- **A first contact.** Among many machines, the first packet to a peer after 30 s of silence may take seconds. In a federation of over 256 nodes such a ping gets 7.5 s. Scans are hedged after a second all the same.
- **Seven live nodes shown as down.** They made one branch of the tree that `status` asks through. We found no fault in the tree, and suppose that the branch's head was congested. A head that reaches none of three or more nodes is now
  passed over. That is a guess at the cause, and has no test.

The first two are tested with delayed sockets (`CongestionTest`), and have not run through faults on real machines.
