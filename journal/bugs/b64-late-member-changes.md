# B64: a late `member drain`, `resume` or `weight` undid a newer one

**How it showed.** A change of weight waited at a frozen node while a newer one was acknowledged elsewhere. When the node thawed, the older weight was in force. A drain could likewise undo a `resume`.

**Found by** reading.

**Cause.** The catalog refuses a change that was made for an older member registry, but the node then read the registry again and repeated the change, whether or not its client was still there.

**Fix.** As for [other late writes](../decisions/late-writes.md), only the client repeats it. It reads the registry's index, and the change is refused with `WRITE_CONFLICT` unless that is still current.
A drain of a node that is draining already is written too, so that it outdates a late `resume`.

**Tests.** `MembersServiceTest`, `MembersClientTest` and `hostile/test_late_writes.py`.

**Cost.** One more call, and one more entry in the log, for each such command. Two new fields. A bare client that leaves out `seen_registry_index` has no such protection.
