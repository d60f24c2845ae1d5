# Empty disks that found again, and a node with nobody to ask

## Who could found a second federation

Only the first voter founds, and only if all first voters answer and none knows a founding. By cases:

| wiped | the others | before | now |
|---|---|---|---|
| Any but the first voter | any | waits, or joins with a new seat | the same |
| The first voter | a first voter is down, cut off or departed; or silent spares could hold a majority | waits | the same |
| The first voter | any node that it asks has a founding | joins it | the same, and drops its permit |
| All first voters, with a current `node.yaml` | later nodes are down or cut off | wait | the same |
| All first voters, with a `node.yaml` from before a join | later nodes, in any state, since nobody asks them | **founded again** | stops, unless [one of them calls](../bugs/catalog-corners.md) |
| All first voters, and nobody ever joined | | founded again, with versions from 1 | stops |

With one founder, "all first voters" is one disk. Nothing on that disk can tell the last two rows from a first start.

| option | verdict |
|---|---|
| Listen for a while, in case later nodes call | They may be cut off for longer. |
| A flag on `trixel node` | It would end up in the supervisor's command line. |
| A command that an operator gives once | Safest, but a further step in every first start. |
| A file beside the configuration, used up by the founding | Chosen. A first start is as before. Since `configure`'s folder is copied out again when a machine is lost, the file lapses after 7 days. |

What is left: within those 7 days, an old copy of the folder founds again if all first voters are empty.

## One node with a damaged catalog

`LoneNodeTest` showed four outcomes, none of them right. With a lost or shortened state the node waited for ever, for a peer to
bring it to its checkpoint. With a rotten log it waited for a new seat. Rot inside a table was not noticed at the start, or
failed it. With a lost `identity` it founded a new log over its old state, which skips entries whose index it has passed,
and called itself ready.

Now any voter first replays its own log up to its checkpoint (`raft/Replay`), provided that the log holds the checkpoint's
very entry: an older log may be a deposed leader's. Every start checks all tables' checksums, and so reads the whole state
once; that was not timed at full size. In the other cases a lone node stops with a message. Keeping a lone node's whole log would
save more of them, but it grows with every job.
