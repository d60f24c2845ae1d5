# A unit is replaced only from a file that describes itself alike

Each independent check found another attribute that tells two series apart: a group's `experiment_id`, ODIM's `prodpar`, CESM's `case`.
A gap in the list of such attributes lost data. So the list is now of what is harmless, where a gap costs a `--replace`.

## Where a description is kept

| option | verdict |
|---|---|
| Once, in the dataset | No. Experiments and versions follow each other in one series, so the sample says nothing of a later step. |
| A hash in each unit | No. The refusal could not name what differs. |
| Whole, in each unit | No. It would add kilobytes to a row of some tens of bytes, for each step. |
| A table by hash, with the hash in each unit | Chosen. A unit grows by 10 bytes, and files that say the same share a row. |

An ingest keeps its first description whole, and the others as differences from it, so that a manifest of many granules stays small.
A value is cut to 100 letters and a description to 16,384, each with a checksum of the rest. Rows stay until their dataset is dropped.
Counting their users would add work to every commit, delete and installation. None of these options was timed.

## Where it is checked

The node checks before it commits, as it does for namesakes, and a write conflict makes it check again. That is one more read of its replica for each unit.
In the state machine, the harmless list would have become part of the format. In the clients, there would be two lists.

## What it costs

A new version of a product, and a scenario that overlaps its historical run, now need `--replace`.
A unit from before format 8 has no description. Refusing to replace those would make a repeated ingest unsafe across an upgrade, so they are replaced as before.

A dataset does not record which release made it. So scalar coordinates that release 0.2 did not find bind only a dataset that has them.
