# Taking the client off a large job's critical path

## The problem

On 180 machines the ten years took 20 to 27 s to a NetCDF file of 3.8 GB, and [nodes idled for a fifth to a third of it](../measurements/where-the-time-goes.md).
Those runs' timelines, added up by site and second, show why. All three sites were about 90% busy or more for the first 11 s, while the client's site sent it a steady 60 MB/s or so, which is 205 MB/s of file.
Then all three sites went idle together: the 330 chunks that may be under way were computed, and waited for the client. That window is a third of the job, so it hid the client for the first half of each run.
The client wrote under the download's one lock, into fresh pages, and a virtual machine's host must supply each of those.

The packed result was about 1.1 GB. The 764 MB of that page are only what crossed between sites.

## Ways to write 3.8 GB

A script wrote 2 MiB stretches in a result's order on a driver of those machines (8 cores, ext4), with the final sync. Each is one run.

| | seconds | in the kernel |
|---|---|---|
| Through the page cache, 130 kB at a time, as before | 11.6 | 11.9 |
| **Drop-behind**, 130 kB at a time: sync, then `POSIX_FADV_DONTNEED` | **2.3** | 3.3 |
| Drop-behind, 2 MiB | 1.8 | 2.2 |
| Direct I/O, 2 MiB | 2.0 | 0.3 |
| Direct I/O, 128 KiB, four threads; eight, after `fallocate` | 3.2; 2.5 | 2.0; 1.9 |

So the disk's roofline is about 2 s, and both ways reach it. Both were built, in Java and in Python.

| the real writer alone, on a shared machine whose memory the host has supplied already; load 50 to 125 | 40 chunks at once, seconds | chunks that are strips of many days | left in the cache |
|---|---|---|---|
| Before | 2.9 to 4.6 | 3.2 to 5.6 | 3.5 GiB |
| Direct I/O, from a thread of its own, in combined runs of 1 MiB (`85fd5877d`, and `0567eedc1` for Python) | 6.6 to 8.8 | 7.8, 9.1 | 40 MiB |
| Drop-behind of the whole file | 6.4 to 7.2 | 7.7 | 15 to 48 MiB |
| **Drop-behind of the ranges just synced** | 5.9, beside 4.6 before | 7.2, beside 5.6 | 25; 200 MiB |

**The price** is 30% of the writer's time, and 1.2 s in the kernel, where fresh pages cost nothing. The file's first reader finds it on the disk. Python used not to wait for the disk at all, and now stays within 256 MiB of it.
The writer alone still takes half of the time that 180 nodes do, so we took that price for the script's fivefold gain where pages are dear.

The whole command wrote the same bytes before and after. From four local nodes that a load of 50 to 65 starved, it took 9.1, 18.2, 14.9 and 17.7 s before, and 13.3, 16.6, 22.0 and 20.3 s after, in turn,
with 5.9 s in the kernel before and 7.1 after. So that machine shows only the price. The gain is the script's, until the ten years are run again.

Direct I/O lost because one write at a time waits for the disk's latency, and ext4 allows only one into a hole. It also needs aligned buffers, write combining, and a fallback for file systems that refuse it: 230 lines.
Drop-behind is advice, which any file system may ignore. On tmpfs it wrote the same bytes. NFS was not tried.

## Python

The same result from kept chunks on four local nodes, one run each, at a load of 40 to 70. Seconds on the clock swung between 9 and 36 with that load, and say nothing.

| each row adds one change | own processor, s | kernel, s | thousand page faults |
|---|---|---|---|
| Before | 16.1 | 10.5 | 1,055 |
| glibc keeps the batches' memory | 15.7 | 7.1 | 303 |
| Values go past the NetCDF library and the slabs, with drop-behind; byte planes are joined in one call | 11.9 | 5.9 | 159 |
| (The same with direct I/O) | 13.7 | 6.1 | 218 |

glibc gives large buffers back to the system until one larger has been freed, so freeing 16 MiB once is enough. That also covers gRPC's and protobuf's buffers, which a pool of our own could not.
HDF5 does not tell where it puts a variable, short of another dependency. So each entry's last value is at first a random mark, which we look for from the file's end.
Joining planes in one call costs 0.1 to 0.15 ms more than in four or eight, and hands over the interpreter's lock as many times less. It was not timed apart in a download.

## Flow control

We found no sign that the relays hold nodes back. Other sizes of the window were not tried. A later run of the unchanged client, whose pages happened to be cheap (7.5 s in the kernel), took 17.7 s.
A node used 6.6 s of processor, and about the same at the client's site as at the others. It got about three fifths of its core, so the floor was 1.3 s of start and about 11 s.
The rest was imbalance among holders, alike at all three sites: the idlest sixth read 1.0 GB, where the mean was 1.55, and idled 32 to 44%, while the busiest third idled under 8%. Why was not found. That run retried 2,063 tasks.

Each message wakes several threads at each hop, so a dense job of over eight chunks now sends blocks of 32,768 groups, twice as many as before. That fills the 512 KiB that a message could always take, for two entries.
By itself, in one run each way, it cut Python's context switches from 109,000 to 66,000, and its processor time from 22.4 s to 20.0. The command gained about 5%, which is within the noise. The nodes' gain was not measured.

## The start

| on 180 machines, six runs | seconds after the command starts |
|---|---|
| The job is confirmed | 0.9 to 1.3 |
| Nodes are busy: the client has made its file and 29 handshakes, and each node has planned | about 0.5 later |

The JVM's own part, with its exit, was 0.5 to 0.85 s. The log of class initialisation divides the time until a first block, in the best of seven local runs, at a load that about doubled it:

| launcher | JVM, cache and jars | picocli | gRPC and TLS set up | first handshake | witnesses | protobuf's descriptors, and the node's answer | the file's header, and stripes |
|---|---|---|---|---|---|---|---|
| 0.24 | 0.54 | 0.28 | 0.29 | 0.25 | 0.19 | 0.21 | 0.16 |

**None of this was cut.** Setting up gRPC beside picocli could save about 0.1 s, but two threads that initialise the same libraries may deadlock, and this machine was too busy to show so small a gain.
The coordinator's own stripe could begin before the job is confirmed, but it has only 0.15 s of work for all nodes. Planning 3,653 days was not timed apart: it lies between the JVM's start and the confirmation.

## Wrong guesses

- That the relays or the links' pacing held the nodes back. Every site slowed in the same second.
- That direct I/O must win, since `dd` had shown it. We had not yet timed the alternative on those machines.
- Dropping the whole file after each sync also drops the pages that are half written, and the kernel then reads each back: 4,000 reads behind a queue of writes, and over 2 s.
- The usual thresholds for the quick compiler save a large download about 2.5 s of processor, mostly in Netty, but cost a small job 12% (0.97 to 1.09 s). They stay as they are.

## What is left

- The command still uses about 15 s of processor: a third in Netty and gRPC, 1.6 s in Zstandard, 2 s in byte planes and division, and 1.3 s in swapping bytes. Eight cores do that in the disk's 2 s, so it was left.
- Zarr, CSV and exports still fill the page cache.
