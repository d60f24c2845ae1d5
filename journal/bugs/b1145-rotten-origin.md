# B1145: one flipped bit in `origin` kept a sound disk out

**Found by** the check of the promises, whose scenario `vanished-and-rotten-pieces` was then narrowed to segments. An independent check showed it alone.

**How it showed.** The disk was `failed` for good, as "another federation's". A rotten `dir/origin` would fail all disks at once, and a rotten `label` its own.

**Cause.** The file does end in a checksum, but `MountedDisk` compared its bytes without looking at that. A label has none.

**Fix.** `OriginFile` takes a file that fails its checksum to name no federation, and it is written again from a sound one. `DiskAdmission` writes a label again if the disk's only folder of segments is one that this node has used. A disk of which nothing says whose it is cannot be swept, since it [marks the folder as older](b1020-cold-backup-without-disks.md). No format changes.
The scenario harms every file beside the segments again.

**Test.** `AilingDisksTest`.
