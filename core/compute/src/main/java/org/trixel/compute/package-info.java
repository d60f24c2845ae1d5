/** Computes one chunk of a result: a {@code ChunkScan} turns tiles into partials, and a {@code ChunkMerge} turns those into finished groups. */
package org.trixel.compute;
