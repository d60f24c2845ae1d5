package org.trixel.compute.task;

import org.trixel.compute.ChunkMerge;
import org.trixel.compute.ChunkScan;

/**
 * The state of some tiles' groups, on its way from a {@link ChunkScan} to a {@link ChunkMerge}.
 *
 * @param rawBytes how many of the bytes are cell values not yet reduced, which must stay within a site
 */
public record Partial(byte[] bytes, int rawBytes) {}
