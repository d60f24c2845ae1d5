# S6: four small faults of the commands

**Found by** the independent search for bugs at `1cf62f64`.

| how it showed | cause | fix | test |
|---|---|---|---|
| `cluster start-node` ignored `--no-compaction` and `--compact-after`. | They were copied from `cluster up`, but are settings of the federation. | It refuses them. `trixel compaction` changes those settings. | `TrixelCommandTest` |
| A quantile showed 100% after its first pass. | Progress was that of one pass. | Each pass stands for half of what is left. | `ChunkScanTest` |
| An entry named `zarr.json` gave `INTERNAL`. | Its folder collides with the store's metadata. | The name is refused. | `RefusalTest` |
| An expired permit to bootstrap was not called expired. | One message served both it and an absent one. | The message says so. | `BootstrapTest` |
