# Gates for requests, and for earlier readers

**The problem.** Three wrong answers came from an upgrade that was under way (B1100, B1102, B1147). The log's messages had marks and a test. Requests had five checks by hand, at the client or at the node, and each new field needed somebody to remember both. The gates for behaviour were 36 constants in as many classes, and some borrowed another's.

## Requests

| option | verdict |
|---|---|
| Nodes refuse unknown fields | The nodes that matter are already released. |
| The client compares its request with the federation's format | A node may lag just after `upgrade finalize`, and only a node can catch up before it refuses. |
| Create, read back, and drop if it differs | A dataset would exist wrongly meanwhile, and a split cannot be undone. |
| The client compares the request's marks with what that node's release knows, and a node that knows the field decides | Chosen. |

A pong now gives the node's newest format. For an earlier node, the federation's format stands in. The Java client walks a request only if the node is of an earlier release, so a finalized federation pays nothing. Python walks the few fields of each single call.

A field is needed unless it is marked `dispensable`, or is a flag that is off. The default is the safe one: a forgotten `dispensable` costs a refusal until the upgrade is final. `FormatGateTest` has the released requests' fields, and fails for a new one without a mark.

## Earlier readers

| option | verdict |
|---|---|
| Raise the version of the dataset's reading | The earlier commands refuse that, but the earlier Python never looks. It would also leave existing datasets open. |
| Demand a new field of every ingest | The streaming call is documented, and users' own programs misread nothing. |
| Demand it only of a source with `said` | Chosen. Both clients of both releases always send that, and the manual's example client does not. |

A first guess was to refuse only 0.3.0. But 0.4.0's readers drop values too (B1170, B1172).

## The table

`Feature` lists every gate of behaviour with its format. The numbers are unchanged, which `EarlierFormatTest` shows for the log.
