package org.trixel.catalog;

import java.util.function.Predicate;
import org.trixel.mesh.Trixel;
import org.trixel.model.time.TimeRange;

/**
 * What the visible batches of a grid add up to in one bucket: enough to plan a job without loading any of them.
 *
 * @param cells a batch that lasts longer counts by the bucket's share of the time in which it owns cells
 * @param bytes likewise
 * @param hasPiece whether a batch whose times overlap the bucket has a piece for a base trixel in it
 */
public record Outline(TimeRange bucket, long cells, long bytes, Predicate<Trixel> hasPiece) {}
