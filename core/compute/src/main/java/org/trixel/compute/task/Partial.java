package org.trixel.compute.task;

/**
 * A partial aggregate: the serialised, exactly mergeable state of the groups of some tiles, on its way from a
 * {@code ChunkScan} at a holder to the {@code ChunkMerge} at a merger. {@code ScanState} describes its format.
 *
 * @param rawBytes how many of the bytes are cell values not yet reduced, which must stay within a site
 */
public record Partial(byte[] bytes, int rawBytes) {}
