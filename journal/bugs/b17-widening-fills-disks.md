# B17: a widening that did not fit filled the disks

**How it showed.** `dataset alter` filled a disk of 400 MiB, skipped the other supplements, and exited with 0. No dataset took an ingest after that. On full disks `--cancel` was refused. A skipped supplement of over 64 MiB stayed missing, and jobs within the halo failed.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** The backfill took a full disk for one more reason to leave a supplement to repair, and then also skipped its check of the size. The quotas took a cancellation for a widening, since both are one command.

**Fix.** A node that lacks a supplement and has no room fails its backfill with `DISK_FULL`. The coordinator cancels the widening, and the sweep frees what was stored. The client reports that cause, and not the
cancellation that its next try meets. The quotas let a cancellation pass. If no holder of some slot finished its backfill, a dataset of over 64 MiB keeps its widening pending, since nobody has checked those supplements' size.

An independent tester found that this let one disk that was full already refuse every widening, against the promise that writes go on unless too many are full. Such a node now says so, and counts as one that is down,
as long as each of its slots has a holder with room. A disk that the widening itself fills still cancels it.

**Tests.** `HaloWideningTest`, `RepairProgressTest`, `ReserveQuotasTest`, and `faults/test_full_disks.py`, which needs root.

**Cost.** One disk that a widening fills refuses it, since no other node can take its share. `Backfill` has a reply of its own. Ingests may be refused between the disk's filling and the sweep. A node that is down or already full during the widening finds out only later whether its supplements fit; jobs fetch them meanwhile.
