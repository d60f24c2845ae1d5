# The launcher: building on demand, and starting in a second

Every command goes through `./trixel`, and scripts call it hundreds of times, several at once, while nodes from an older
build are running. All times below were taken on a 32-core machine that others were loading heavily.

## Knowing what is out of date

The build's folder is named by a digest of the sources' contents. File times would be a little cheaper, but a copied
checkout would look stale (and need Maven and a network), and a restored old file would look fresh. Against a running
federation the launcher took 1.27 s and its bare `java` command 1.29 s (medians of seven), so the check is lost in the noise.

A build compiles a copy of the sources from scratch, without tests or Error Prone. That took 8 to 10 s before the node
and the readers were written, and leaves no way for a deleted class or an IDE's output to get in. With the rehearsal below, a
rebuild took 35 to 40 s. Jars stay as their libraries made them, in one folder, so no service files need merging.

## Start-up

`status --json`, wall time:

| | one node, load 7 to 15 | 15 nodes, load 75 |
|---|---|---|
| no cache | 1.6 to 1.7 s | |
| the JDK's ahead-of-time cache | 1.1 to 1.3 s | |
| the cache and C1 alone, serial collector | 1.1 to 1.3 s | |
| the cache and the three changes below | 0.75 to 0.93 s | 1.29 s |
| the three changes without the cache | | 1.93 s |

The first three rows were measured against a stand-in that only answered `status`, the others against real nodes.

The guess was that class loading was nearly all of it, and that the cache alone would do. A log of class initialisation
showed three other things:

- **0.3 s after the answer was printed.** An exiting JVM waits that long for threads in native code, and gRPC's shared
  event loops sit in `epoll_wait` after the last channel closes. A client now owns its loops (`SocketThreads`).
- **0.12 s before `main`**, checking the signatures of Bouncy Castle's jars, which only `cluster up` uses. The launcher
  repacks them unsigned.
- **0.05 s** in which Netty registered Flight Recorder events. They are switched off.

C1 alone nearly halved the CPU time but not the wall time, and would slow ingests, so only the short commands use it. Picocli's classes
were not cached, and cost about 0.13 s; only the command that was named is given to it.

The cache is recorded from a rehearsal of the common commands, which now also [decides how nodes compile](../measurements/node-warm-up.md). It
fits one JDK and one path, so a copied checkout rehearses again on its first command (24 s at load 80), without Maven.
