# Keeping a regions file once

## The problem

A map of 10,000 polygons ran at 0.13 of the tuned peer's speed, though its scan costs little more than the main job's. Each job took the file's 5.6 MB through the catalog:
it was compressed, written to the log, expanded and stored at every node. The coordinator also parsed it twice, for its guess at the record and for the confirmed one. All that is one thread's work.

## The options

| option | what it saves | why not |
|---|---|---|
| A cache of parsed files, keyed by their text | The parsing: 0.13 became 0.18 | It held users' text after their jobs had expired, and was reverted (`1f6e2155`). |
| A quicker compression | Part of the catalog's time | Every node would still store each job's copy. Not built. |
| The client sends only a checksum | The upload too | Whoever knew a checksum could use another user's outlines, and every client would have to change. Not built. |
| **The node names the file by its checksum** | The log, the store and the parsing | Chosen |

## The choice

The node that takes a job computes the SHA-256 of its file. If its replica has that file, the log's entry has only the checksum. A file has a count of the jobs that name it, and goes with the last.
If that happens between the look and the entry, the log leaves the job out, and the node proposes it again with the file. Outside the catalog, a record still has its regions, so nothing else changed.

Parsed regions are shared through a map of weak references, keyed by checksum. They last as long as some plan holds them, and plans are already counted and expire.

A file's first job costs what it did. The two halves were not timed apart. [The figures](../measurements/fourteen-shapes.md) are with those of the other shapes.

## What is left

Each job still uploads the file, and hashes it twice. Each scan rasterises the polygons again, which was 13% of the node's time in a profile.
We had not guessed that protobuf would matter: each copy of a record measured the string's length in UTF-8 anew, which took more time than the hashing. A stored file is now handed over as bytes.
