# Where copies go, and how many must exist before an acknowledgement

## The problem

An acknowledged ingest must survive the loss of a whole site and any two more nodes at once, and any node that holds a
tile must be able to run a job on it alone. Ingests should not wait for the slowest of all the nodes involved.

## The rule

A set of copies outlives every such loss exactly when **three of them lie outside every single site**. `CopyRuleTest`
checks that for three sites of five: all 32,768 sets of nodes against all 135 losses. The rule agrees every time.

| copies | sets of nodes that survive | shapes |
|---|---|---|
| 4 or fewer | 0 | |
| 5 | 1,500 of 3,003 | 2 + 2 + 1 |
| 6 | 4,300 of 5,005 | 2 + 2 + 2, 3 + 2 + 1, 3 + 3 |

## Options

These follow from the table or from arithmetic. Only the chosen one was built.

| placement | stored | verdict |
|---|---|---|
| One copy at each site | 3 x | Lost with a site and two nodes. |
| 2 + 2 + 1 | 5 x | The least that works, but every ingest waits for all five, and at one site a dead node has no twin, so its refill crosses sites. |
| **2 + 2 + 2, acknowledged at five** | 6 x | One slow node delays nothing, and a dead node is refilled within its site. With a site down, a stand-in at each of the others makes 3 + 3. |
| One copy a site, and parity within each site | about 3.4 x (an estimate) | Parity cannot run a job, so a node's death would cost a decode on the job's path. It stays possible: `CopyRule` (what is durable) and `TileMap` (who runs jobs) are apart. |

The catalog checks the rule again at the commit, for every tile of every batch, and counts only receipts from disks that
are still current. A node that was emptied between its receipt and the commit would otherwise count as a copy.

## Small federations

Cells that outlive their catalog are of no use, so a small federation asks for as many copies as match the voters that it
can spare, and `description()` says what that is.

| sites x nodes | rule | survives |
|---|---|---|
| 1 x 1 | 1 copy | restarts |
| 1 x 3, 2 x 2 | 2 copies | any one node |
| 1 x 5, 2 x 5 | 3 copies | any two nodes |
| 3 x 1, 3 x 2 | 1 outside every site | a site |
| 3 x 3, 3 x 4 | 2 outside every site | a site and a node |
| 3 x 5 and more | 3 outside every site | a site and two nodes |

Sites of 5, 1 and 1 nodes survive no site loss: the large site has the majority of the voters.

## From a tile to its holders

A tile falls into one of 4,096 slots, and a table deals each site's nodes to the slots in turn. A twin's distance from the
first holder changes with each round, so at 60 nodes a site, all 59 others share one node's refill.

The obvious way to a slot is to hash the whole tile. But a small job reads one period, which has only 128 tiles, and
hashing spreads so few unevenly. We hash the period alone, and give its trixels consecutive slots. The fullest node's tiles
over the mean, for one period, averaged over ten years of periods (both computed through the same table):

| | 3 x 5 | 3 x 60 |
|---|---|---|
| hash of the whole tile | 1.14 | 2.27 |
| **hash of the period, plus the trixel's id** | 1.02 | 1.25 |

The table is built from the list of members, not stored, so for now the members cannot change. Splitting tiles and moving
slots will need it in the catalog's state.
