# What the chaos test waits for on four cores

## The problem

[The chaos test](small-machines.md) did not fit its 600 s on four cores. Its clients keep the cores full, so its length is that of one chain of waits. We read that
chain from the run's history, and profiled nodes in its longest links. All runs had the test's faults and seed, on 4 pinned cores of a busy 32-core machine, once each.

A fault waits for any `remove-node` and `add-node` under way, and those become due during each fault. So they are links of the chain, and a drain is not, until the end.

| seconds | 1: as it was | 2 | 3 | 4 |
|---|---|---|---|---|
| `cluster up` | 41 | 56 | 29 | 46 |
| Each `add-node` | 48, 75, about 55 | 46, 28 | 29, 30, 32 | 20, 33 |
| Freeze: until whole after the thaw | 49 | 17 | 27 | 15 |
| Partition: likewise | 28 | 59 | 17 | 14 |
| Roll-back: `start-node`, then until whole | 53, 22 | 47, 75 | 54, 36 | 46, 33 |
| Wipe: the slowest `start-node`, then until whole | 149, 87 | 56, **over 150** | 48, **not in 180** | 49, **not in 180** |
| A widening | 10, 26, **hung at 180** | 25 to 60 | 38 to 49 | 25 to 50 |
| The median job | 11 | 8.1 | 6.9 | 6.3 |
| The whole run | About 1,060, with violations by that widening | Stopped at 840. **A drain hung**, across the partition and a stall of the catalog. | **Failed** to recover; stopped | **Failed** to recover, and **a job hung**; stopped |

Run 2 had the first six changes below, and a first version of the work on a starved leader. Run 3 had all but the last, and the work on nodes' warm-up.
Run 4 had all. So the columns do not show what each change gave alone.

## What we changed

| what was waited for | cause | change |
|---|---|---|
| Every command | Its own start | [A fifth to a third less](short-commands.md) |
| `status` during a rebalancing: 25 s rather than 7 | It planned every remaining round, in a cold JVM, to count the copies | An estimate from the nodes' shares, within 2% in the test. It is 0 just when nothing is left. |
| A drain and a newcomer's share: 12 rounds | At most 256 slots a round, though most were empty | 1,024 in runs 2 to 4. **Taken back**: it shortened no link, and a small drain became one round, so `test_members.py` could no longer strike in its middle. |
| A new or wiped node: up to 2 minutes from listening to ready | It replayed the log. 3,500 entries took 3.7 s on a core of their own, and copying the state 0.13 s. | A blank node copies the state if the log has over 100 entries. It tries that once. |
| A widening | Each of six holders gathered each rim, from about 20 pieces | One gathers and five copy, in three rounds (`RimDonors`). On a restarted, idle federation that took 37 s of processor time for 49, compilers and idling included, and 9 s either way. |
| Nothing, but 2% of the nodes' time | The scrubber slept after every piece | After every 256 KiB |
| Nothing, but 3% | A few dead pieces had a node rewrite its whole small segment | A duty cycle for that rule alone (`TidyPace`). The one that we [took back](small-machines.md#what-we-took-back) also held up largely dead segments, and filled a disk. |
| Jobs with `halo: exchange`, or whose rims are not stored yet | Calls for each tile | A lane fetches up to 4 MiB for its next 64 tiles at once (`RimPrefetch`). Not timed. |
| The refill after the wipe: 50 pieces a second for a node | A message, and across sites a sleep, for each piece. On a busy machine each is a wait for a core. | Small pieces share messages of 32 KiB (`ReplyBuffer`). **That did not cure it**: see below. |

Two small ones: a repeated removal gathers no proofs, and a drain wakes the one hand-back (`HandBackPace`), where a second polled on every node.

**The price of gathering once** is that rims of up to 8 KiB now cross links during a widening, as they already did in repair. Larger ones are gathered once at each site.

## Wrong guesses

- That repair waited on timers, or on surveys. All upkeep together was under 15% of the nodes' time. Compilers were 30 to 40%.
- That the refill was no problem, since run 1 needed 87 s for it. A quicker run ingests and widens more before the wipe. Run 3 lacked 7,000 to 13,000 pieces and rims on each wiped node.
- That a quicker drain shortens the run. It only brings the next `add-node` forward.

## The refill after the wipe

In run 4, four nodes still lacked thousands of pieces 180 s after their restart. Two changes brought that to between 110 and 175 s.

- **Retries are batched.** Each call's leftovers used to be divided among all nodes again, so at a wiped site the calls multiplied at every try. They now wait up to a second for the other calls to end.
- **A holder serves copies in slices of 250 ms** rather than 10. Each slice wakes two threads, which takes a starved machine tens of milliseconds.

Lowering the priority of the optimising compiler's threads gained nothing.

## Asking rebuilding nodes last

Wiped nodes used twice the processor time of the others, much of it on calls. We guessed that jobs were to blame, which ask both wiped holders before they turn to another site.
So in 4f2603e a node said in its answer to a ping that it lacked many pieces, and the others then asked it last.

| seconds until whole, after the wiped nodes' start | without | with |
|---|---|---|
| One after the other, on a busy machine | 173 | 144 |
| Side by side | 138 | 145 |

**The guess was wrong, and we removed it.** Wiped nodes stayed nearly as busy, and a profile with the change showed why: 43% of their time was the compilers' and the JVM's own, and 8% was repair.
The repair thread gets about a hundredth of a core, beside ten others that can run. An independent reader also found two hazards in the change. Admission did not know of it, so a job near its limit on bytes
between sites could have failed after it had begun. And a node with a full disk could have been avoided for ever.

## Left to do

- A page of 4,096 pieces takes up to eight rounds of calls, one after the other, and the next page waits for its slowest.
- Choosing whom to ask for each piece is half of the repair thread's time.
- A quantile with a wide exchanged halo fetches it again in every pass, and its progress shows 100% from the end of the first. Twice, such a job was not done in 180 s during the refill.
- In run 2, writes to the catalog twice stalled for 30 to 50 s while slots moved, and voters restarted Ratis. We did not find why, and have not seen it since.
- After a widening, each split, move and merge leaves rims to be gathered anew, and the federation is not `fully_replicated` meanwhile.
- A cell that several tiles' rims need is still sent once for each.
