# Stopping a poison job

## The problem

Every level retries the one below, so a job that kills a node goes on to kill the next: one took all 15 in 91 s.
[Accounting](job-memory.md) stops the jobs that we know of. For the others, a job that was running as two nodes died must not be tried
on a third. But jobs must also go on when a site and two more nodes are lost under them, and from outside a crash looks just like `kill -9`.

## Options

| evidence | tells a crash from a kill | works while the node is down | |
|---|---|---|---|
| Callers count lost nodes, as Spark counts a task's failures | no | yes | Fails innocent jobs when a site is lost |
| A marker on disk, read at the next start | yes | no | The cascade is over before any node restarts |
| A warning when the heap is nearly full | roughly | yes | Soft caches fill the heap in normal use; one large array gives no warning |
| Catching `OutOfMemoryError` | yes | yes | Gives up `ExitOnOutOfMemoryError`, and needs memory where there is none |
| **A second process, started by `-XX:OnOutOfMemoryError`** | yes | yes | Chosen |

Each call for a job enters a node through `CrashGuard`, which lists the job in a small memory-mapped file; that costs one hash and one
store. As the JVM runs out of memory it starts `CrashReporter` and waits for it. That reads the file, writes a marker for the next start,
and tells a peer, which tells all. Every node then refuses a job that two crashes name, and interrupts its calls. The refusal has exit
status 2, which no level retries. So scanners, mergers, entry nodes, clients and a later `result` need no logic of their own.

The news does not go through the catalog. That would make it durable, but in a federation of three the second crash takes the majority,
just when the third node must hear of it.

## Measured

Three nodes of 1 GiB were told that their heaps were far larger, and given the job of 100,000 regions by `trixel run`. Two died, their
reports came 3.6 s apart, and the third refused the job within 0.4 s of the second.

The first death took 37 s on a crowded machine. We had expected a quick one, but a JVM collects garbage for a long time before it gives
up, and may look frozen meanwhile. Callers then move on before there is anything to report, so more than two nodes can be on their way to
dying. [The guarantees](../../docs/operations/overload.md#jobs-that-need-too-much-memory) list this and the other limits.
