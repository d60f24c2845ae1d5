# B122: a node could not write while the catalog was busy, and its drain never ended

**How it showed.** A node was killed just after its drain had begun, came back, and lost its seat. It held no slot, but `member drain` said "stuck, with 0 slots and 0 seats left", and still did minutes later.
Every write through that node timed out, among them the handoff of its hinted copies. It started Ratis again every 15 s. `status` called it up and caught up.

**Found by** the first run of `./trixel chaos --mode overlapping`, with seed 1, after `wipe-in-outage:site+2@drain-begun`.

**Cause.** A voter that Raft has fed nothing for 5 s fetches entries from its leader until a fetch brings none. Under load that is never. Meanwhile `LogLearner` keeps no note of who leads, since Ratis knows.
Once Ratis had stopped, or heard no leader, nobody knew, so `CommandWriter` sent its writes nowhere. One idle second would have ended it.

**Fix.** That loop also ends when Ratis no longer names that leader. The learner then follows a source as any node without a seat does.

**Tests.** `StuckLogTest.itsNodeStillWritesOnceItHearsNoLeader`, whose write timed out before. The same run of chaos now gets past that drain.

**Cost.** After a change of leader, a voter whose log is stuck may wait 5 s more before it fetches again.
