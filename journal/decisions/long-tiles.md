# Long tiles

Each dataset has one of three nested tile sizes. [The track's note](long-tiles-track.md) has the state of the work.
