# S11: three things that were seen once or twice

None has been brought about again, so none is fixed for certain. This is what is known.

**0.7 to 1.05 MB crossed between sites that no job counted.** We read every socket's counters at the link emulator each second, on 3 x 5 nodes.

| event | new connections between sites | bytes |
|---|---|---|
| Seven wiped nodes start | about 230, all within 6 s | 5 to 6 MB, of which over four fifths on new connections, repair included |
| The 75 s after they are whole | none seen | no second with more than 80 kB |
| Jobs and `status` after that | none seen | the same |
| The leader is frozen for 2 to 5 s; four times | 20 to 30 on Raft's ports | 0.2 to 0.35 MB |

So it is not the catalog's state being copied late to wiped nodes, nor a timer that every start sets. Ratis connects to a voter only when it first calls it, so each voter that stands for the first time since its start
opens ten connections to other sites, at about 10 kB each. Seven to ten candidates would make the burst. That fits a busy machine, a whole federation, and seven nodes that had just started; but it is an inference, since
no sighting recorded sockets. If it is right, these are the catalog's handshakes, which are no job's bytes and hold no cells.

[A later sighting](../measurements/promise-check-of-0-4.md#what-was-found) fell together with a sweep of stray copies, which asks their holders at other sites. That is another candidate.

An independent check later saw 1.5 MB with a site cut off and two nodes dead. One try at that, with the sockets read, did not repeat it. During the first job the links carried 257 kB and the job counted 11,
beside 21 new connections, and some 20 kB a second that pass with no job at all. Later jobs showed only the latter. So this fits handshakes too, and is as little proven.

**Repair ran at a twentieth of its pace beside frozen sources.** The independent check's `repair-frozen-sources` repeats that fault, and allows three times the usual time and 30 s. It passed on seeds 1402, 2200 and 2303,
the first of them before [B15's fix](b15-hung-source-stops-repair.md). No cause is known.

**Writes to the catalog stalled for 30 to 50 s while slots moved, and voters restarted Ratis.** That was twice in [one run on four cores](../measurements/critical-path.md), with only a first version of [the work on starved voters](../decisions/starved-catalog.md).
[S7](s7-appender-ended.md) and [B55](b55-ended-threads-of-ratis.md) have since removed other ways to stall. Whether any of these was the cause is not known.
