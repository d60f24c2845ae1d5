# The catalog: Ratis for the order, a replica of our own for the state

## The problem

Every node needs one order of commits, through the loss of a site and two nodes, and asks about it on every scan. Nodes
come back with empty or old disks, and no operator is there. Twenty jobs a second are kept for a day, which is 1.7 million
records, and the heap is 1 GiB.

Figures were measured on one shared 32-core machine whose load average was 65 to 230, so they are pessimistic and noisy.
"Earlier trials" are small programs from before this code. The options that were not chosen were argued, not built.

## Decisions

**Who votes.** Fifteen nodes, five a site: 8 remain after the worst loss, which is just a majority. Other nodes poll a
voter at their site for committed entries. Ratis's listeners would have the leader send every entry across sites to every
node, and in earlier trials one could get stuck, counted but unable to vote.

**Where the state lives.**

| option | why not, or why |
|---|---|
| In the heap, written out as Ratis snapshots | Simplest, and fastest to read. But a day of jobs is about 1 GB (an estimate), and each snapshot would write it all again. |
| RocksDB, owned by the Ratis state machine | Nodes without a seat would need a second way to hold it, and a new voter would get its copy from the leader, across sites. |
| **RocksDB, owned by the node** | Raft and peers feed the same `Replica`, which skips what it has. A Ratis snapshot is only a mark that the replica is synced. A copy comes from the same site, and replaces the rows in one step under running scans. |

**When a write is done.** When the writer's own replica has applied it, which also gives its outcome. The leader's reply is
only a hint. So a lost reply costs nothing, and a node that is cut off cannot believe in a write. Job snapshots are log
writes too: in earlier trials, a cut-off leader served a stale "linearizable" read.

**Visibility.** A batch records the version that hid each of its units. What is true of a version stays true, so answers
are cached and never invalidated. Batches are indexed by start within classes of length, so that one long batch does not
slow the search among short ones.

**Disks.** A seat in Raft belongs to a disk incarnation. Before a voter starts Ratis it asks half of the voters what they
remember of it: how often it has started, and how far it has acknowledged the log. Both are in the replicated state, so they
outlive a restart of everything. If it is behind either, it follows without voting, and takes a new incarnation once the
catalog is seen to work without it. The leader then swaps the seats.

**Dead voters.** When a voter has not answered the leader for 30 s, its seat passes to a spare node of its site that is up
and has caught up. The leader offers the seat, the spare starts Ratis, and Ratis's joint consensus swaps the two once the
spare has the log. Only seats that do not vote are swapped, so eight voters suffice, and no change costs a vote.

| option | why not, or why |
|---|---|
| Every spare runs Ratis all the time, outside the group | No offer is needed, but 165 of 180 nodes would carry an idle server. |
| Remove the dead voter first, and add another later | Fourteen voters still need eight, and the sites' shares drift. |
| Hand the seat back when its first holder returns | A node that comes and goes would move it each time. |
| **Swap on offer, and never hand back** | A returning voter is one more spare. |

It keeps its Raft log, with its promises, since it may be offered a seat under the same id. A new leader counts silence
from its election. Who votes is read from the replica, which is synced when that changes, and each survey also asks five
other nodes at random, since every voter that an old disk knows may be gone. For the same reason the first voters found a
catalog only if the silent nodes are too few to hold a majority of seats.

**Receipts.** A disk restored from a copy made during its node's latest run has the right incarnation and the right count
of starts, so it looks like a restart. Its receipts used to count, for pieces that it no longer had. Now a receipt counts
only for the start in which it was given. That alone would make a long ingest begin again after two restarts, so the node
that commits first asks restarted nodes what they still have (`node/ingest/Committer`). We first had the catalog demand a
start in every receipt, which failed two fault tests whose made-up receipts outlive restarts. It now holds a receipt to
the start that it names, and nodes always name one.

## Measurements

Fifteen node processes, with emulated round trips of 40 (A-B), 80 (A-C) and 120 ms (B-C); one client, writing deletes.

| | |
|---|---|
| a write through the leader at A, through another node at A, at B, at C (medians of 60) | 58, 64, 109, 146 ms; the network alone is 40, 40, 80, 120 |
| idle CPU of a whole node: leader, others | 4.5%, 1.0 to 1.3% of a core |
| writes stall when the leader is frozen | 1.9, 2.1, 2.4 s |
| the same for 66 s; then the thawed node's first write | 1.7 s; 0.6 s |
| the leader's site is cut off for 25 s: longest write elsewhere; first write there after the healing | 1.8 s; 0.8 s |
| writes stall when the leader's site and two more are killed | 1.9, 4.5 s |
| those seven are wiped and started together: all serve; all vote; slowest write meanwhile | 6.0 to 7.1 s; 7.0 to 8.3 s; 0.3 s |
| all fifteen are killed and started: all serve, JVM start included | 9.8 s |

One replica, with ten years of hourly global ingests (87,672), which left 47 MB in the heap:

| | |
|---|---|
| applying one such commit | 0.6 ms |
| `batches()` for a day, a month, ten years: a new question | 0.4, 3, 68 ms |
| the same question again | 13, 20, 56 microseconds |
| a manifest of 100,000 steps in 5,000 global batches | 15.4 MB, 1.2 MB gzipped; it holds up the log for 2.4 to 4.6 s |

A run of 19 random faults on five voter processes with a log of only 60 entries (kills, wipes, and kills during catching up
and reseating) lost and repeated none of 4,107 writes.

## What went wrong, and what Ratis leaves to us

- **Ratis never looks at whom a message is for.** A new disk listens at its old seat's address, so a leader counts its
  replies for the old seat. Found by reading the source; `AddresseeGuard` refuses them. Our first test of it passed with the
  guard removed, because no leader was left to send anything. The present one fails without it.
- **A torn last write barred every start.** We expected Ratis to cut it off. But segments are filled with zeros in advance,
  so half an entry is a checksum error. We now cut off the last segment's tail, unless that loses something acknowledged.
- **A log that ends before its snapshot** starts, and then fails at every append, while the voter hears its leader and looks
  well. A crash just after copying the state leaves that. We now remove such a log; and a voter that has been fed nothing for
  5 s asks its leader, in case there are more ways to get stuck.
- **Rot before the checkpoint was forgiven**, since the replica has all that. But the log was cut at the rot, and with it went
  any entries past the checkpoint: ones that a leader had counted towards a commit, and that no witness knew this voter to
  hold. Found in review. Such a voter now gives up its seat.
- **A damaged checkpoint counts as lost**, which we thought was enough. With a purged log it is not: the voter never came
  back. A log that begins past its checkpoint now costs the seat.
- **A newcomer must start with an empty group.** With the founders' it failed to start, took that for a bad disk, and drew
  new incarnations without end. A failure on an unused seat now stops the node.
- **Caffeine turned away the answer for ten years** when the cache was full, so asking again took 148 ms. It admits by
  frequency, and answers are wanted in bursts. They are now in a plain least-recently-used cache.
- **Two widenings at once do not add up.** We first meant to make their union usable. But rims for 10 km and rims for 5 h
  lack the cells that are far in both.
- From the source: gRPC waits up to two minutes before it reconnects to a voter that was long down (`Reconnector`), and
  Ratis shuts down after a pause of a minute (turned off).

## A log that wedged, and looked well

When a partition healed in a chaos run, a voter got appends on an old and a new stream at once, and failed every append from
then on. Five minutes later it held 2,437 of 3,826 entries. Its replica was fed by the fallback above, so status said
`fully_replicated`, with a vote less than promised.

Ratis 3.3.0 chains each append to the one before, inside `AtomicReference.updateAndGet` (`NavigableIndices.append`). Under
contention that function runs twice, so two appends enter the log together and one throws. The chain then holds a failed
future for good. The options were argued from the source:

| option | why not, or why |
|---|---|
| Keep the chain, and serialise the streams | Any other failure still poisons it. And it takes a request for a repeat by its first index alone, so it can acknowledge entries that it never wrote. |
| Turn the chain off (`append-entries.compose.enabled`) | Appends still collide. Each is checked under Ratis's lock but added outside it, so a vote can come between. And a repeat is acknowledged before the first copy is synced. |
| **Turn it off, and let messages in one at a time** | `Turnstile` closes those three gaps: it also holds a repeat back until the log is synced. The price is that a heartbeat waits while an append is queued. |

**Check this again with every new Ratis**: `Turnstile` relies on an append entering the log on the thread that received it.
`RacingAppendsTest` has a case for the chain and for each gap. [Three more faults of the log](ratis-log.md) were found later.

In case there are other causes, `Watchdog` restarts a Ratis that follows a leader, lacks committed entries, and has not
moved for 10 s. And the leader names in the log the seats that lack what was committed 5 s ago (`Stragglers`), which makes
`fully_replicated` false. The acknowledged indices on the entries would not do: they are a round trip old, and in an idle
federation no later entry corrects them. So a lag shows only after 5 s, and only once there is an entry to lack.

## A site that never caught up

On real machines under the mix, the leader's site was made deaf, and later another. Afterwards all five voters of the first
were restarted by the `Watchdog` every 13 s for ten minutes, through a restart of every node, and their nodes' writes stalled for
up to 3.5 s. They held some 60 entries that had never been committed. Ratis backs up from a mismatch by one entry at a time, and
sent the 2,370 later ones with each try, so a step took 0.5 s. Each restart began that walk anew.

`Backtrack` changes the hint in the voter's reply to its last committed entry. With it the same five disks had caught up within
25 s of their nodes' start. A more patient watchdog would have left the walk as slow.

## Limits

- A rollback is seen only if a peer that answers remembers more. One that loses just the last moments before a stop, or
  whose only witnesses are down, is taken for an ordinary restart. So is rot in the last entries of a log, past all that
  is remembered of it. Nodes without a seat are judged only by their count of starts.
- If half of the voters' disks are lost, the catalog waits for ever. There is no tool yet to found it again from a replica.
- Seats never leave their site, and move only while a majority is up. A site of five nodes has no spare.
- Ratis votes only for candidates that the voter knows of. If the only newest logs that are up are on new seats, and their
  majority needs voters that missed the change, the catalog waits for one more voter to return.
- No version is ever collected, and the swath summary reads the dataset's whole time index.

## A full disk, to the last byte

The test that fills disks to the last byte failed now and then, in two ways. A voter could stop a few milliseconds before the
ballast was dropped for it; now it asks for the ballast first. And once in four runs, with two full voters, a write found no catalog
for a minute. That run's logs were lost, so the cause is from reading: after one failed write, the state waited for 16 MiB before it
would reopen, the ballast gives 4, and meanwhile the node called itself ready and could stand for election. It now needs only the size
of its log and 1 MiB, and is neither ready nor a voter until then. The unchanged test then passed six runs of six, on a busy machine.
