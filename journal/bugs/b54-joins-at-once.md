# B54: nodes that joined at once got one name

**How it showed.** Three `member join` commands at once all exited with 0, and each overwrote the others' folder and key.

**Found by** an independent tester of the operator's tools.

**Cause.** The command read the folder from `configure`, chose a name and rewrote the folder, with no lock.

**Fix.** It holds a lock on a file there meanwhile.

**Test.** `test_nodes_that_join_at_once_get_names_of_their_own`, in `faults/test_deployment.py`.

**Cost.** None.
