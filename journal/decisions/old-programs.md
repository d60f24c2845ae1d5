# Which old programs may run beside this release

**The problem.** Each release had added code so that its predecessors could run beside it, and none was ever taken out. Both clients guarded single requests against
nodes of 0.1, the job language kept a list of its own newer words, five calls between nodes had two forms, and pieces had two writers. Three tests each built an old release.
Every redesign would have had to carry all that.

**The choice.** Only release 0.3.0 runs beside this one. Stored data of every release still opens. One check in each client (a ping without a format), and one in the node (`ReleaseFloor`), replace the rest.

**What an older federation does between its start and its finalizing.**

| option | verdict |
|---|---|
| It finalizes by itself | A node that is down would block it, and versions would take new rules unasked. |
| Jobs and ingests are refused until then | It deletes the most code. But one lost machine would keep all data out of reach. |
| Jobs and ingests work, in the old format's log | Chosen. The log's gates must stay anyway, for replay. Only what needs a newer entry is refused, with the remedy. |

Such ingests write pieces of format 4, which the release of format 6 would take for corrupt. So a node marks its folder with format 8 before it first serves, and older programs then refuse that folder.

**Where the node checks.** The first idea was to count old peers as silent, or to stop at the first answer of one. Silence gives a hang and no message. And a cold node's first
questions may time out, so that it would mark its folder and then find the old peers. It now asks every member just before it becomes ready, when its connections work.
An old node that is started later is not kept out, but `upgrade finalize` names it.

**What was kept, though it looks alike.**

- `JobFormats.ofPartials`. A job that was recorded in format 6 can still be fetched in format 8, while nodes of 0.3.0 run. Those cut it into chunks in the old way, and all nodes must agree on a job's chunks. It can go when 0.3.0 does.
- The gate on marks of uncut pieces in `HaloExchange`, and the check in `FoundersJoin`. Without them, an old node that was started by mistake could store a wrong piece, or found another catalog.
- The earlier form of a signed address, which must be read in any case.

**Pieces of format 3.** Blocks are the same in both formats, and derived pieces never had bounds. So a split, compaction or supplement of an old piece simply has format 4.
The reader's tests lay pieces out with `Format3Writer`, which must give back the kept pieces of format 3 byte for byte.
