package org.trixel.model.tile;

import java.util.UUID;

/**
 * Identifies a batch: the part of an ingest that is cut into pieces at one time, so that an ingest of any size fits in
 * memory. A batch gives at most one piece for each tile.
 *
 * @param ingest drawn anew for each attempt at an ingest, and committed at most once
 * @param number counts the attempt's batches from 0
 */
public record BatchId(UUID ingest, int number) {}
