package org.trixel.model.tile;

import java.util.UUID;

/**
 * An ingest is cut a batch at a time, to bound its memory; a batch gives at most one piece for each tile.
 *
 * @param ingest drawn anew for each attempt at an ingest, and committed at most once
 */
public record BatchId(UUID ingest, int number) {}
