# Rebalancing, and members in the catalog

**The problem.** Nodes must come and go while moving little more than the minimum. The first slot table is dealt in turns from
the member list, and dealing it again for 33 nodes instead of 30 moves 64% of all copies (93% at 330 nodes).

## Which slots move

Growing each of three sites by a tenth, computed on the 4,096 slots, without data. The minimum is 9.1%, or 9.0% at 999 nodes.

| nodes after | method | copies moved | a node's slots, over the mean | a new node's part of 128 consecutive slots |
|---|---|---|---|---|
| 33 | dealing again | 63.7% | | |
| 33 | rendezvous hashing | 9.1% | 0.94 to 1.09 | 15 to 30 |
| 33 | **a table, changed greedily** | 9.0% | 0.99 to 1.00 | 22 to 24 |
| 330 | rendezvous hashing | 9.0% | 0.67 to 1.28 | 0 to 7 |
| 330 | **table** | 8.9% | 0.98 to 1.01 | 1 to 4 |
| 999 | rendezvous hashing | 8.5% | 0.53 to 1.67 | 0 to 2 |
| 999 | **table** | 8.8% | 0.98 to 1.02 | 0 to 2 |

Rendezvous hashing (each slot's two highest of murmur3 over slot and node) was only computed, for one site, and never built in.
Both move about the minimum. Hashing needs no table, but its fullest node decides how much a site holds, and at 999 nodes that
is 1.67 times the mean: over the target of 1.5 before any skew. It also changes all at once, so moving in rounds with a proof
for each would need the table anyway.

**Are 4,096 slots enough at 1,000 nodes?** For counts, yes: about 25 each, within 2% here, and the planner allows 6%. A lost
node is refilled by at most 25 others rather than by its whole site, and a light node's weight is coarse. Planning a round took
0.5 to 0.7 s at each of the three sizes, on a busy machine.

**More than three sites.** A fourth site of five takes 23.8% of the copies (25% would be even; sites may be 5% off). One more
node at one of four sites moves 5.6% where 4.8% would do, and 2.1% goes to another site: slots change site two copies at a time,
and only one of those can be the new node's.

## Measured

`./trixel bench growth --resolution 0.2`: three sites of ten nodes, 40 to 120 ms apart, with 2.6 GB stored and ten small jobs a
second; one node joins at each site. All ran on one machine of 32 cores that other work was overloading, so the bytes can be
trusted and **the waits cannot**: they were as long after the growth as during it.

| load average | moved (target 15%) | across sites | took | p99 before | meanwhile | after | ratio (target 2) |
|---|---|---|---|---|---|---|---|
| 90 to 250 | 8.7% | 0 | 37 s | 5.7 s | 10.7 s | 13.0 s | 1.86 |
| 155 to 255 | 9.2% | 0 | 27 s | 5.1 s | 4.7 s | 6.2 s | 0.92 |

Each p99 is of 250 to 450 jobs. No job failed, and all that were checked were right. The time includes starting the new nodes.
The bound of 32 MB on their way to a node is a guess, which has not been compared with others.

**On 33 one-core VMs**, 40 to 120 ms apart, once: 9.3 GB stored, about seven small jobs a second, and one node joining at each site.
8.4% of the data moved, none of it across sites, in 51 s from the new nodes' start. Small jobs' p99 was 5.0 s before, 7.4 s meanwhile
(1.47 times; the target is 2) and 2.7 s after, each of 370 to 530 jobs. The first figure probably includes some warming up: against the last,
the ratio is 2.7. The median went from 0.29 to 0.49 and 0.21 s. No job failed.

## The copy rule when the size changes

It was a function of the member list, which cannot stay so: it would rise before the copies exist, and it is not monotonic.
Three sites of three survive a site and one more node, but with ten voters, four of them at one site, a site alone leaves a bare
majority. So the catalog stores how many seats each site has, and changes that only for a rule that is at least as strong.

## Joining

The first plan was for `member join` to enrol the node in the catalog. Then a node that is never started is down for ever, and
needs a state of its own, lest it be given slots. A node that enrols itself needs neither, and the command works offline. The
price is that a clash of addresses shows only when the node starts. The authority's key, which used to be thrown away, is now kept.

## What went wrong

- Taking slots at a golden-ratio stride was meant to give a new node an even part of each period. The choice of twins undid
  that: it got 35 of one stretch of 128, where 23 is even. Counting each node's slots by stretch mended it.
- Pricing every slot for every move made one test of 15 changes take 26 s. A sample of 64 meets the same bounds.
- The first move to a new site stalled for a minute and more between rounds. The second holder there waited for the first to
  bring each piece across, but asked only the present holders, of which the first was not yet one.
- The first test of a loss during a drain wiped an eighth voter, which is beyond the promise, and the catalog duly stopped.
