# Changing the tile map under running jobs and ingests

**Decision: one protocol for splits and moves (begin, prove, switch), in which no answer and no commit depends on anyone's
map being current.** [docs/growth.md](../../docs/operations/growth.md) describes it. The options below were argued, not built; the
policies on top of it were measured ([hot tiles](hot-tiles.md), [rebalancing](rebalancing.md)).

## The problem

A split or a move changes where cells lie while clients are cutting ingests, mergers hold lists of tiles, and nodes' views of
the catalog lag by anything up to days. Until now the map was fixed, and the sweeper leaned on that: a release was final.

## What the catalog knows of a split

| option | |
|---|---|
| Rewrite each batch's footprint in leaves | A split of a polar tile touches every granule of its four days in one entry, and footprints stop being a few runs. |
| **Footprints stay in base tiles; every leaf gets a piece, empty or not** | No batch record changes, and "has this tile a piece of that batch?" is geometry. An empty piece costs about 100 bytes and a key, until compaction merges it. |

The second is what lets a scanner do without the map, and so makes a job across a split safe by construction.

## An ingest that a change overtakes

The starting design refused a commit if a touched tile's bounds or holders had changed. But tiles split *because* they are being
ingested into, and a refusal sends the whole ingest back to its files. An hour's load could lose that race every time.
Stand-ins already had what was needed: a copy in the wrong place counts, is listed as a loan, and goes when the right places
have theirs. So a copy of a larger tile, or at a former holder, is now a loan too. The price: a job on such an ingest waits
until the leaves' holders have fetched it.

Clients could have cut by the map themselves, and spared the entry node a second cut. Then every client, in every language,
would carry the map, which has hundreds of thousands of splits in a large archive.

## Two entries, not one or three

- **One** (use the new places at once, fill them afterwards): new ingests go to the children and old ones lie with the parent,
  so for as long as the filling takes, no node can answer for the tile.
- **Three** (begin, switch, drop): the drop needs the copy rule proven, which two dead nodes at different sites prevent. Draining
  those two needs a further move of the same slots, which would wait for the drop. That is a deadlock.
- **Two**: the proofs meet the rule for all batches up to an entry, and the few after it become loans, which nothing waits for.

Proofs are by slot, because a node's survey already kept its gaps that way: one short message serves any number of changes.

## Wrong guesses

- We thought the sweeper could stay as it was. A tile can now leave a node and come back, so a piece judged spare might be removed
  *after* the node had proven that it has it. Removals now run only under the map that the survey has adopted (`node/data/Removals`).
- The first survey compared the newest map with the last one that it had seen. If a move was begun, cancelled and begun again between
  two looks, it saw no difference, though the sweeper had emptied the slot meanwhile. The same rule closes that.
- Gaps were first reviewed by the current map. A review under a map that the survey then skipped could close a gap for good.

All three were found by reading, before any run. [The simulation](simulation.md) says what the runs found.
