# Words of the inner workings

[The glossary](../../docs/reference/glossary.md) has the words that a user or an operator meets. These further ones have a fixed meaning in the code and its comments. [Another page](renames.md) has the older names.

## Data

| word | meaning |
|---|---|
| long step | A step whose time bounds touch more than three buckets, such as a month. |
| block bounds | The least and greatest value that a block may have, and whether it may have zeros or missing cells. Scans skip blocks by them. |
| directory page | Up to 512 patches of a piece, with a box that holds them. |

## Nodes and placement

| word | meaning |
|---|---|
| site peer, twin | A tile's other holder at the same site. |
| witness | A node that has just answered a ping, so that an acknowledgement, or the release of another copy, may rest on what it holds. |
| hinted handoff | Confirming that the holders have them, and releasing the hinted copies. |
| uncut | Of a piece that a leaf stores just as a larger tile had it, since its own would be too large. Scans cut it as they read. |
| in doubt | Of a piece that could not be read or understood. It counts as missing, but its bytes stay. |
| failed disk | One that hangs or gives errors, as its node's *watchdog* finds. The node counts as down meanwhile. |
| stall | Of a call between nodes: making no progress, though its node answers pings. |

## The catalog

| word | meaning |
|---|---|
| member registry | The catalog's list of nodes, with their weights, and whether they are draining. |
| floor | The newest term and longest log among the voters. An unproven disk votes as if it had them. |
| history | The hash of all the entries that a replica has applied, and of their effects. A snapshot's *full name*, `N@HASH`, is its version and the history up to it. |
| revocation | The authority's signature of a node's removal. Every node keeps it beside its key. |
| incarnation | A random id of a node's disk. A wiped disk gets a new one, which voids the old one's receipts and seat. |
| serial | The index of the log entry that made a batch. |
| footprint | The tiles for which a batch has pieces. (A *patch footprint* is the cells of a grid that a patch has.) |
| hidden | Said of a unit that a later version replaced or deleted. Older snapshots still read it. |
| bucket statistics | Sums over a grid's batches in one bucket, from which a long job is planned. |

## Ingests

| word | meaning |
|---|---|
| band | Some successive rows of a file, which are read and cut together. (A job's *band of latitudes* is some rows of its result.) |

## Jobs

| word | meaning |
|---|---|
| carry | The running values of a tile's cells after its last step, which the merger hands to the next tile. |
| keeper | The merger of a chunk of a stage, which keeps it in a temporary file. |
| page | One layer of a stage at one step, in up to 32 by 64 cells. Scans fetch and cache pages. |
| result block | The finished values of some neighbouring groups, as they travel to the client. |
| lane | One of the threads of a node's parallel scan, or one of the nodes that cut a bulk ingest. |
| allowance | The leave that a scan or merge needs from its caller before it involves another site. |
| tally | Asking the nodes for their rows of a job's ledger. |
| bookkeeper | The node that adds up a job's bytes between sites for its senders. |
| site offload | Having a quieter site compute a chunk. |
| sign of progress | A node's word that a job advances there, though it has no answer yet. It restarts the client's timeout. |
| demoted | Said of a long scan or merge that was stopped for others' sake. Such tasks take *turns* at half of the memory. |
| poison job | A job that makes nodes run out of memory. |
| trial | A new try of a job that ran beside others as two nodes ran out of memory, and so may be innocent. |
| group index, local group | In a scan: a group's number in the arrays of state, and its number among the groups of one patch. |
| fast path, general path | Code for some jobs or data only, and the code that supports all of them. See [compute.md](../../docs/design/compute.md). |
| scalar fallback | The version of a loop that does without the Vector API. It gives the same bits. |

## Maintenance

| word | meaning |
|---|---|
| maintenance | Background work that is no job's: repair, compaction, rebalancing, splitting and garbage collection. |
| maintenance controller | The loop on the catalog's leader that proposes moves, splits and collection. |
| completeness proof | A node's own statement that it has all the pieces that the catalog expects of it as of one log entry, except in the slots that it lists. |
| switch | The log entry that puts a pending split or move into effect, on completeness proofs. |
| load | The processor time that scans have lately spent on a tile. |
