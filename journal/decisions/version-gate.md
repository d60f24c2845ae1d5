# The version gate, and a history that covers effects

**Problem.** A node refused a command that it did not know, as it does a malformed one, and dropped unknown fields. Its peers applied them. With `delete` renumbered
on one node, version 2 read 7,879 cells there and 15,727 elsewhere, and no node stopped: the history's hash covered each entry's id, but not what it did. And a release
could read only one catalog format, so no rolling upgrade was possible.

## What was chosen

1. **A replica stops at any unknown field or enum value,** at any depth, before it charges the entry to its budget. Bytes that are no protobuf at all are still refused, as every release does alike.
2. **A leader appends nothing that it does not know.** Otherwise one faulty node would put an entry in the log that stops all the others for good. Now only its own writes fail.
3. **From format 7 on, the hash covers the rows written and the head.** Before that it must stay as it was, or nodes of the earlier release would take the new ones for forks.
4. **Fields carry the first format that has them,** as etcd's do. One walk over the bytes finds both the highest mark and anything unknown.
5. **`upgrade finalize` asks every member,** and its entry names the start of each that answered. It is refused if any has started or joined since.

| option | verdict |
|---|---|
| A format number on each entry, set by its author | It does not catch the renumbered command, nor a field whose author forgot. |
| A table in Java of what each kind of entry needs | Most additions are fields deep inside a dataset or a job. Marks lie beside them, and a test lists the unmarked fields of format 6. |
| Nodes register their range of formats in the log | That is itself a new field. The earlier release drops it, so the replicas would differ before the gate is in force. It would let a node that is down count as upgraded, though it may come back as the earlier release. |
| Stop at a known field of a later format than the catalog's | A node of the earlier release can pass on a newer peer's field, and ignores it when it applies the entry. To stop would end every upgraded node, and to refuse would split the replicas. So the field is ignored alike. |
| Hash the whole state now and then | It finds old damage too, but late, and its cost grows with the state. |

A node that goes back between its answer and the entry ignores the entry. Its hash then differs, so it stops at the first later entry that shows the leader's.

## What the hash made necessary

Rows must now be the same bytes on every node. A dataset's reader options passed through `Map.copyOf`, whose order differs between JVMs, so stored maps are now sorted.
The rows' hashes are summed, so that their order is no part of the format. The text of a remembered refusal is left out, so that it can be reworded.

**The price.** If it is the leader that applies an entry wrongly, its followers stop, and not the leader. That is an outage where there was a wrong answer.

## Full names

A snapshot's full name is its version and the hash that was already stored for each version. Every version is made by a proposal with a random id, so two histories
share a name only by a chance of 2^-64, whatever their clocks. That closes what was left of B85. Versions from before `finalize` keep their hash, and so their names.
The name is checked at the coordinator rather than in the log, since a version's hash never changes: so it works before `finalize`. A node of the earlier release
ignores the name, and the client therefore also compares it with the reply's.

## Evidence

On real processes, six nodes went from 517434b7 to the new code one by one, all back, and forward again; then the upgrade was finalized. Each restart was a kill, and one node
was wiped before and after `finalize`. Meanwhile 307 jobs and 68 ingests ran. None failed, every answer had the reference's bits, and the slowest job took 2.4 s.
A second run, with stored readings and signed removals in the new code, had 341 jobs and 74 ingests, the same outcome, and 3.4 s. What the walk and the hash cost an entry was not measured.

**Wrong guesses.** Two tests that fuzz the log assumed that damage is always refused or harmless; one flipped bit often makes an unknown field. The first repair of the fuzzer
stripped those fields by parsing, and ran out of memory on 8 million empty messages, which is why the gate walks the bytes.
