# Healing: making up for a node that stays down

## The problem

A dead node kept its slots until an operator drained it. Its data had five copies meanwhile, and one at its own site, for as long as nobody looked.
At three sites of five nodes the drain was even refused, since it would have given up a seat. An operator's trial found both.

## Options

| option | |
|---|---|
| Drain the node automatically | Not built. It is refused at the smallest full size, it takes the seat, and with four sites it moves slots across links, since the site's weight falls. |
| Let the leader plan moves from its own memory of who is down | Not built. A new leader would see an empty node and try to fill it, and `status` would count its share as still to be copied. |
| **A mark `absent` in the member registry** | The planner gives a marked node no share, but leaves its site's share alone. Moves, proofs and sweeps are the ones that a drain uses. |

The time is a setting in the catalog, and not in `node.yaml`: turning healing off for planned work must not need 180 restarts.
The leader pings all members through the tree once a minute, and those that are down every 10 s.

## A wrong guess

Reusing moves unchanged looked enough. But a move is switched only if the holders that prove complete meet the copy rule, and 2 + 2 + 0 do not.
So nothing would have healed while another site was out, which is when a copy matters most. A move that only adds holders beside an absent one releases nothing,
so it now needs only its newcomers' proofs. The slot has seven holders until the rule can be proven, and dropping the absent one then copies nothing (`RebalancePlannerTest`).

## What the simulation found

Two of the first 40 schedules sent a piece across a link while one node was made up for. Neither was healing's doing. In one, the twin's disk had hung seconds before,
so its circuit breaker was open, and repair turned to another site as it should. In the other, a late compaction had its small halo supplements copied.
The script now waits a minute after the storm, and its check is unchanged.

A later schedule found a real fault. A site was lost while moves were pending, so those could not be switched, and they took nearly all of a node's room for moves.
They were cancelled only in a round that switched nothing, and two moves passed beside them in every round. Healing crawled. Such moves are now cancelled in any round.

## What it costs

A node that returns after it was made up for sweeps its pieces, and is filled anew. Giving it the same slots back would save that, but the catalog would have to remember them.
