# Listing jobs without a write for each, and without asking every node

A job that took every core could be neither seen nor cancelled. The catalog has every job's record, but not whether it has ended. At a hundred small jobs a second, a day has over eight million.
The options were weighed by these counts, and only the last was built.

| option | cost |
|---|---|
| Write each job's end to the log | Twice the log's traffic for small jobs. A job whose node died would run for ever. |
| Each node reports its long jobs every 5 s | Up to 200 entries a second at 1,000 nodes, and most when the federation is overloaded. |
| List the newest records, and ask their nodes | A long run drops out of the newest thousand within ten seconds, and it is the one that an operator looks for. |
| Ask every node, as `status` does | 1,000 calls for each of 500 users who poll. |
| **Ask the nodes at which the user has lately begun jobs** | One point read for each confirmation, and one row written for each user and node an hour, in the entry that confirms the job anyway. |

A client keeps to a few nodes, so a user's listing asks few. An operator's asks every node that has taken anyone's job, through the tree in which no node asks more than eight.

A submitted job whose node has restarted is known to nobody. Its user's listing has it computed ahead again, eight at a time, which is quick where its chunks were kept.
An operator's listing revives nobody else's, since after a restart of all nodes that would compute all of yesterday's jobs again.

What is given up: a run that fails over to a node which has taken none of its user's jobs is listed as running only through that node.
