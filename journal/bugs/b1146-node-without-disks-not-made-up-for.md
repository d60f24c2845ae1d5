# B1146: a node without disks was never made up for

**Found by** an independent check. The manual admitted it.

**How it showed.** A node whose disks had all failed left its tiles a copy short for good. Killed as well, it was made up for.

**Cause.** `AbsenceMonitor` asked only whether a node answers.

**Fix.** A `Pong` says whether the node lacks disks, and such a node counts as down for healing. It keeps its seat, and `status` does without its pieces once its slots have moved. Nothing new is stored.

**Test.** `testing/e2e/faults/test_node_without_disks.py`, and `AbsenceMonitorTest`.
