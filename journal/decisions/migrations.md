# Opening the folders of catalog formats 2 and 5

**The problem.** Every node of a federation from `42d8abd` or `1cf62f64` exited with "state has format 5, but this Trixel reads format 6". Pieces had not changed.
Comparing the protobuf fields and tables of the three releases showed that the rows differ little. Format 2 kept a dropped dataset inside its tombstone, and did not count the bytes of large jobs. Neither format had histories.

The hard part is the log. Nodes stop at different entries, and today's rules apply old entries otherwise. A commit of format 2 has no `seen_version`, so today it would be refused as a conflict if it replaced a unit that a commit before it had written.
Its widening lacks two fields. A node that caught up through such entries would silently differ from one that the old release had brought there.

| option | verdict |
|---|---|
| Keep the old rules, and convert the state at the first entry of a new leader | It needs two old state machines for ever, exact to each refusal. |
| Found a new Raft group by an automatic recovery | Every member must answer, versions leap, and a survivor still replays its own old log. |
| Cut the old entries out of Ratis's segments | Ratis's file of the seats may be older than the entries that are cut. It also rewrites what we cannot write atomically. |
| **Convert each state where it stands, and let the furthest one win** | Chosen. Nothing but the state and the identity is written. |

It costs little because the parts existed. A converted node keeps no recent entries, so a peer that is behind must copy its state. Old disks have no marks, so no voter starts before all the seats answer.
The one new rule is that a voter whose converted state has applied nothing yet does not start Ratis while a peer is ahead. Entries that no node had applied are then applied by all, from one state and by today's rules.
A state that is lost later is never rebuilt from the start of such a log.

**Full names.** Our first idea for an old version's history was a hash of the federation's id and the number. But a backup that is restored and written to under the old release would then share names with the lost history.
So the chain runs through the random ids of the requests, which every replica keeps.

**What the real thing showed.** The first stored folders had no keys, since certificates expire, and passed. A trial with a real old cluster then failed at once: the authority of `42d8abd` has an elliptic curve's key, which we no longer read.
The folders now keep their keys, and the test renews the certificates. The same reasoning found that an old learner would go on applying a new leader's entries, so the two releases now ignore each other.

**What is left.** If all nodes lose power just after a write, no state may have it, and today's rules then apply it from the log. One of format 2 can be refused there although it was acknowledged. So the manual says to run the old release once after such a loss.
Datasets of format 2 have no record of their level. We refuse a file that states one, and do not guess that it is the same.
