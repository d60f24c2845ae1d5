# B1301: a first save that failed over forgot a halo that had been confirmed

**Found by** an independent check.

**How it showed.** `dataset alter` succeeded while a first save stored its cells. The save went on at another node, and the dataset had the default halo again.

**Cause.** The abandoned attempt discards its dataset, and the next creates it anew. Only a change of rights kept it.

**Fix.** From format 11, any change to the dataset's record keeps it. A delete needs nothing, since the dataset has no cells yet.

**Test.** `UnsavedDatasetsTest`.
