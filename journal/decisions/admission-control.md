# Admission control, and limits on connections

240 valid parcels at once, as from 30 ingests, killed the node that took them. Timeless ingests ran 30 nodes out of direct buffers.
On 180 machines, 8 nodes died of parcels that had been cancelled. Nothing bounded what callers could make a node hold.

## Requests

Not asking gRPC for a message does not keep it out. Each call may send a whole HTTP/2 window unasked, and ours was 8 MiB so that
parcels cross a far link in one round trip. Nor does gRPC say how large a message is until it has all of it.

| option | sums, for 240 parcels of 4 MiB | verdict |
|---|---|---|
| Delay `request(1)`, with the wide window | 960 MiB of direct buffers wait | No bound. |
| Refuse when full | Each refused parcel is sent again every 200 ms, and may lose every time | Kept only where waiting is unsafe. |
| A small window for all | 15 MiB wait, but 64 KiB a round trip is 0.5 MB/s at 120 ms | Too slow. |
| Callers declare a size in a header | Must be checked anyway, and a plain gRPC client would be charged the maximum | No. |
| **A small window, opened for each admitted message** | 15 MiB wait, and 64 are read | Chosen. It needs Netty's frame listener, for the five-byte prefix. |

It costs a client one more round trip to its entry node for each large request; that was not measured over a far link. Streams pay
it only at first. Nodes at other sites keep the wide window, so their requests cannot wait: they are refused, and the sender tries
another relay. So a frozen site can hold a part of a relay's room until keepalives notice, but puts no one in a queue.

Size alone bounds little, since two bytes parse into an object of sixty. A pass over the tags estimates that first.
Replies that are never read, and calls that never send, are counted for each connection, and the largest is closed when the sum
is too high, as Redis does with its clients' buffers. Building them was [bounded later](amplification.md).

## Fan-out

A relay made one call for each holder at once, each with its own copy in direct memory, and a timeless piece goes to every node.
Two such ingests of 100 MB on 8 nodes of 256 MiB did no harm. Six on 10 nodes did: all six failed, after 96 s, with 74 logged
failures to get a direct buffer. With an eighth of the heap as the bound on a relay's outgoing bytes, and the rest of this work, all six
succeeded in 29 s. Parcels for other sites are now sliced as they are serialised, and parsed in place, which spares a copy at each end.

## Cancellation

A loop took its own interruption for the relay's failure, and went on to the next of 60. The loops now check, but the general
fix is lower: an interrupted thread can start no call, so no loop that swallows the failure can serialise anything again.

## Connections

A cap that refuses lets the first comers lock everyone out, and a short deadline fails honest handshakes, which have taken 12 s.
So the cap evicts, from the address that has the most. Closing is asynchronous, and the first version refused newcomers while
it lagged. Under load the test's honest handshake was refused, which is the lockout again. Now the port stops accepting for that
moment, and newcomers wait in the kernel.

**An independent check got past this.** 48 connections that pipelined tiny calls left 312,593 streams on the heap, and the node stayed in
garbage collection for good. An evicted connection stopped being counted at once, but went on being read until its own thread, which was
far behind, had closed it. Now a call is admitted before gRPC makes its objects, an evicted connection opens no more, and its calls count
until its thread has freed them. `hostile/test_call_floods.py` killed a node of 512 MB before that.

## What it costs

Ingests of 166 MB that do not compress, on 3 x 2 nodes 40 to 120 ms apart, before and after in turn. Other work kept the 32 cores at
a load of 27 to 95, so only large differences would show. Medians, with ranges:

| | before | after | runs of each |
|---|---|---|---|
| By a loader | 4.8 s (4.3 to 7.2) | 4.9 s (4.6 to 5.3) | 8 |
| Streamed | 4.5 s (3.8 to 5.9) | 4.9 s (4.1 to 6.9) | 10 |
| 4 MB, by a loader | 2.1 s (1.9 to 3.8) | 1.8 s (1.7 to 2.0) | 6 |

Streams could then send only one message ahead, and every frame was copied. Now they send four, and only clients' frames are
copied; those figures are from before that change.

## Left open

- Pools count a request's bytes once, but parsing and storing copy them, so the heap may briefly hold two or three times as much.
  [The parent budget](parent-budget.md) counts a client's twice.
- A parcel for tiles that were split grows as it is cut to their leaves, and that growth is not counted.
- Other nodes are trusted: their calls' number and their unread replies have no limit here.
