/**
 * The query engine, for one tile at a time and without any network. A {@code ChunkScan} turns tiles into partials, and
 * a {@code ChunkMerge} turns those into the finished groups of one chunk of a result. Read those two first;
 * docs/design/compute.md says which fast path runs when.
 */
package org.trixel.compute;
