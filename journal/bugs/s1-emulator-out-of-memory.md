# S1: the link emulator ran out of memory

**How it showed.** Twice, while a wiped site of a local 3 x 20 federation came back. That cut all sites apart, and only `logs/links.log` said why.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** The emulator's fault. Each direction of each connection kept a buffer of 64 KiB, even when idle. Sixty nodes have 2,400 ordered pairs across sites, and a refill makes most
open their paced channels too. The run below had 6,200 connections, which is 0.8 GB of buffers in a heap of 1 GiB. The nodes leak none: the number stayed level from the refill's end on.
Besides, each direction could hold 8 MiB for a receiver that did not read, with no limit on the sum.

**Fix.** An idle direction waits with 1,500 bytes. Packets in flight share a quarter of the heap, and no direction may hold more than is left of that (`PipeWindow`).
If the emulator has ended though nodes run, `cluster up`, `env`, `start-node`, `partition`, `heal` and `down` say so, with the end of its log. `status` cannot: to the nodes it is a partition.

**Tests.** `EmulatorMemoryTest`, for idle and for stalled connections, and `LocalClusterTest`.

**The mix on 3 x 20**, once, on 32 shared cores at a load of up to 400. Nodes had one processor and 512 MiB, and links of 1 Gbit/s with round trips of 40, 80 and 120 ms.

```
./trixel bench mix --days 2 --swath-days 1 --resolution 0.2 --swath-km 20 --cores 20 --large-jobs 60 --warm-up 10s --duration 240s --checks 10
```

The leader's site and a voter of each other site were killed and wiped, and started again after 35 s. They served 26 s later, and the federation was whole 29 s after that.
**No job or ingest failed.** The cell counts of all 6,747 jobs were right, and so were the bits of the ten that were compared with the reference. Small jobs took 0.8 s at the median, and 15 s at p99; the slowest ingest, 80 s.
The emulator's live heap was 99 MB at the end. The archive was small, so this says nothing of a refill that fills the links for minutes.

**Cost.** One more system call for each full packet. Not measured.
