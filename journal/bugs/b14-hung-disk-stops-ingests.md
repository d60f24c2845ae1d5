# B14: one hung disk stopped all ingests

**How it showed.** One holder's disk was frozen. An ingest at another site, with `--timeout 20s`, still ran after 100 s.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** A call ended only if its node stopped answering pings, and a relay waits for every holder.

**Fix.** Such a node now [takes itself out](b11-dead-disk-unnoticed.md), but no caller relies on that. A call can have a `StallLimit`, on the time without a reply or a slice of a paced message.
A relay gives a holder, itself included, a quarter of the user's timeout (3 to 15 s, and a second for each megabyte), and then asks a handoff node. If the copies are too few, the next round waits twice as long,
since all disks may only be slow, until the timeout is used up (`StoreLimit`). The call to the relay has a limit too. A starved node stretches all of these, up to threefold.

**Tests.** `SimulationTest.ingestsAndRepairDoWithoutDisksThatHangForGood`, which has no watchdog and needs no root; `PacedCallTest`, also for a slow link; `faults/test_hung_disks.py`.
The simulation's random faults now include disks that hang and that give errors.

**Cost.** A holder that is slower than the first limit gets its copy by repair. Disks that need over half of the timeout for a parcel fail the ingest, which used to wait. An ingest that fails may overrun its timeout by a few seconds,
or by the 10 s that its coordinator needs to notice its own disk. Three new fields in `Replicate` and `Relay`, and a thread for each call of a node to itself; speed was not measured.

**A slow link tripped the limit.** An independent tester of this fix saw an ingest of 15 MB over a link of 2 Mbit/s fail with `TOO_FEW_COPIES`. A slice counts as progress when gRPC takes it, and may then wait in buffers for a minute.
The limit on a call to another site's relay now grows by 32 s for each megabyte of parcels that the coordinator has under way to other sites. So a relay that stalls while it answers pings, and that no watchdog takes out, holds up a large ingest for that much longer.
The test is `faults/test_slow_links.py`.
