# Racks

## The problem

Placement knew sites and nodes. With 60 nodes in three racks, a third of a site's slots had both copies in one rack, so any rack's loss left the site without a ninth of its tiles.
No data was at risk, since the other sites have four copies. But stages and running values need a whole site, and the repair had to cross the links. The first five hosts of a list, which usually share a rack, were the site's voters.

## The design

A rack is a member's setting, like its weight (`MemberSettings.rack`, format 10). `Racks` alone says which nodes share one. A node without a rack is a rack by itself.
That one rule keeps the earlier placement, and lets racks be named one node at a time: each name only adds a constraint.

| Where | What |
|---|---|
| Founding | `RackDealer` deals a site that has some shared rack and at least two. Other sites keep the round robin. The founders' racks are `racks` in `node.yaml`, and are part of the text that every node compares with the catalog's. |
| Shares | `TargetShares` divides a site's copies over racks first, at most one each, and then within each rack. |
| Moves | `HolderChooser` fills a vacancy from a rack that the slot lacks, and balancing skips slots that it would crowd. `separateCopies` mends what is crowded, after lost copies and before balance. |
| Splits | Nothing: children take slots. |
| Handoff | `TileMap.takers` and `StandIns` prefer a rack without a copy. |
| Voters | The first are taken from the racks in turn, and so are replacements. `SeatExchange` evens out the rest, a seat at a time. |

Nothing that acknowledges, proves, switches or deletes was changed. Racks only choose among moves that were legal before.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| The first placement | A second frozen algorithm. | Found as before, and move: no new frozen code, but the first loads would lie crowded, and `configure` has no command after which to wait. |
| Racks in the copy rule | No. | A rack that is down would stop ingests at a site of two racks, for a copy that four others back up. |
| No other rack can take a copy | A holder that is absent, or drains and is down, is replaced in the same rack. Any other drain waits, unless the slot is crowded already. | Always wait: the nodes of a dead rack are marked one by one, and a full rack would stop healing for good. Never wait: a restart during a drain would copy twice. |
| Parting copies | A step of its own. | Inside `mend`: a move that heals would also need room at other sites' nodes, and weeks of parting would compete with it. |
| A bare third word in the list of hosts | Refused, as before. | It may be a second host or a port. |

## What balance it costs

None while no rack has over half of the site's weight. Beyond that, the other racks hold a whole copy between them: see [the manual](../../docs/operations/racks.md#what-it-costs).
At founding, first holders are dealt evenly over nodes whatever they hold, so jobs stay balanced. Later moves keep a node first in a fixed part of its slots, so then a small rack also scans more.

Naming racks later moved within 5% of the least possible in three layouts of 12 nodes. A wrong guess: that the least is the number of crowded slots.
With racks of 6, 3 and 3 it is 1,306 of those and about 550 more, which lack the large rack. `status` counts only the first kind until they are done.

Balancing is greedy, a slot from a fuller node to an emptier one. With racks it could stop short, where only a chain of two moves would help. In the random histories of `RackPlacementTest`, no node ends over 5% above its share.

## Invariants, for a check to attack

1. Where no two nodes share a rack, the first table, the first voters and every planned move are those of release 0.3.0.
2. The first table is a function of `nodes`, `racks` and the tiling, for ever. A node whose `racks` differ from the founding's does not start, and `member rack` never changes that table.
3. When nothing is left to move and all nodes are up, each slot's holders at a site stand in as many racks as they can. Racks count if they have an active node that is not absent.
4. No planned move lowers that number, unless the slot has a holder at some site that is absent, or drains and is down, or drops a spare holder that is down.
5. Racks never keep an absent node from being made up for, and parting takes only the room that a round's healing leaves.
6. Rounds end, and copies that are parted never cross a link.
7. A seat passes between racks only within its site, one at a time, while every voter answers, and never from the leader. The exchanges end.
8. Before `upgrade finalize`, no rack or rate reaches the log, and a node's files have no new key unless a rack was asked for.

## Known gaps

- Among over three sites, parting waits for moves between sites, as balancing does.
- `status --check` does not fail for copies that share a rack. They show as copies left to make.
- A catalog that is recovered from a backup has the racks of that time.
- The drain of a node that is up waits while the only rack that may take its slots is down or full. `member rack NAME ''` on the site's nodes lifts that.

## The rate of repairs

`repair_mbit` is a field of the healing settings, which already had a command, an audit entry and a guard against late writes. A call of its own would have repeated all three.
The limiter reserves time on a link ahead, so at a low rate copies wait for hours. A new rate therefore rescales the backlog, and each waiting copy its own wait, at its next sign of life (5 s).

## An independent check

Each fault has a test in `RackPlacementTest` that failed before its fix. None could lose data or give a wrong answer.

| fault | fix |
|---|---|
| Only active nodes are marked absent. So a dead node that the operator drained **was never made up for** while the rest of its rack was full, and its slots stayed a copy short. | A draining holder that is down counts as an absent one. With racks, the `Rebalancer` asks draining nodes too. |
| A drain waited even for slots whose copies shared a rack already. One new node without a rack, at a site of one rack, is due a whole copy and fills up. Then **no drain there ended**. | A slot does not wait if it would be no worse off. |
| With three copies in two racks, a drain **put all three in one rack** for a while, with every node up. The random histories excused every slot with a draining holder. | A vacancy goes to a rack that the slot lacks, unless it has all. |

Nothing more was found by:

- The planner before racks against this one, on 60 random federations without racks: 1 to 5 sites, formats 7 to 9, five changes each, an eighth of the nodes down. First tables, first voters and two rounds of moves after each change were identical.
- 88 random layouts with racks, in which nodes went down, became absent or were drained, up or down. Rounds ended, no move broke the copy rule, and no more slots kept a dead holder than without racks. With all nodes back, all copies were apart.
- Two node processes: `configure` with a rack, `member join --rack`, `member rack` and `healing --repair-mbit`. The rate itself was not measured.
- Reading for mixed releases. The first table and voters are always computed from the founders' racks, and the log's new fields are behind the gate.

Left as they are, from reading alone:

- Healing prefers the dead node's rack for as long as one node there has room. If 29 of a rack's 30 nodes die at a site of two racks, the last one copies all their slots, while the other rack idles.
- `member join --rack` cannot know whether an upgrade is finalized. If it is not, the catalog refuses the node at its start.

Not run: `test_racks.py`, and any federation with nodes of 0.3.0.
