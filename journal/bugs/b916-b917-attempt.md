# An attempt to break the fixes of B916 and B917

An independent check read the change and ran new histories on real processes, once each. Answers were compared with the reference. Sizes are nodes at each site.

## What broke

- **The launcher's training run failed after every build.** It prepares a local cluster and starts the nodes in its own JVM, and the permit had moved from the set-up to `ClusterProcesses`.
  No catalog was founded, so the cache for quick starts lacked all of a node's work. Only a line on standard error said so, and the change had been built with `TRIXEL_TRAINING=off`.
  The set-up grants the permit again, and `LocalClusterTest` starts a node in that way.
- **A small fleet of benchmark machines needs `trixel found`**, which its page did not say.
- **A split by hand is cancelled until the tile has moved**, and its message named only other causes.
- **No test covered a permit's expiry or the file of a full-sized federation.** `BootstrapPermitTest` does now.

## What held

| history | outcome |
|---|---|
| 1 grows to 1, 1, 1 with a newcomer dead, so no seat moves. Ingests, then the first node is wiped, then `recover`. | Nothing was lost, and it became fully replicated once the nodes were back. |
| The same with both newcomers dead. | `run` is served. An ingest exits with 3 and says why. Draining one lets writes go on, and both can be removed. |
| Ingests during such a growth, then the newcomer with the hinted copies is wiped, drained and removed. | The answers were right. |
| 3 grows to 3, 1, 1 under ingests. The first site is wiped once it is fully replicated. | No ingest failed, and nothing was lost. |
| The same, founded by a0abe263, with the last join beside its nodes, then a rolling upgrade and `upgrade finalize`. | Likewise. The rule rose at the finalization, and it was not fully replicated until the slots had moved. |
| An ingest of 17,000 steps, which is a bulk ingest, spans the join that raises the rule. A save follows, and the first site is wiped. | Nothing was lost. |
| 1 grows to 5, one node dies, and it grows to 5, 1, 1 while moves are pending. | The five seats became three, the moves ended, and it survived the first site. |
| The permit is gone before the first start, as after a reboot. | The node waits and says why, and `found` ends the wait. A permit given to a running node with a catalog is withdrawn. |
| `configure` for three sites of five, with no `found`. | It is founded, and the file is deleted. |

`GrowthRuleTest` fails if the state machine keeps the rule in force. The other altered tests are as strict as before.

## What remains

- `configure` leaves a small federation's permit in the memory of its own machine for 7 days. If the first node runs elsewhere, nothing withdraws it.
  The same user could then found a second catalog by rebuilding that node on this machine, from the original folder, while the later nodes are away. This follows from the code, and was not run.
- `promised` can change from two nodes to one site, as from 5 to 5, 1, 1 before the first rule is in force. `survives` never claimed the two nodes.
- Not tried: a compaction that is pending at the join, and a long growth during which compactions wait.
