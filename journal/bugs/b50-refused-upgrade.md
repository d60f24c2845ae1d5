# B50: an upgrade that was refused had already changed the folder

**How it showed.** Nodes with data of `1cf62f64` were started with a later build, which refused the catalog's format and said to run the release that wrote it. That release then failed at every start.

**Found by** an independent tester of the operator's tools.

**Cause.** The store of pieces was opened before the catalog, and wrote a key into its index that the older code could not read. Likewise a node wrote into another's folder before it refused it.

**Fix.** The first thing that a node does is to read the folder's identity, and to refuse another node's or another format's. The identity now records the format.
A folder that was changed like that is mended by deleting `pieces/index`, which the node rebuilds.

**Test.** `test_a_folder_that_is_refused_is_left_as_it_was`, in `faults/test_restored_disks.py`.

**Cost.** A new field in the identity.
