/**
 * Partitions cells by tile, halos included. Read {@link PieceCutter} first. In an ingest it reads a file in
 * {@link SourceBand}s, maps their cells to trixels as {@link PatchSelection}s, encodes the values as
 * {@link BandFrames}, and packs the patches into {@link Batch}es.
 *
 * <p>{@link PieceSplitter} and {@link HaloSupplements} cut stored pieces again, for a split tile or a wider halo. All
 * three take the halo from one {@link HaloRule}.
 */
package org.trixel.piece.cut;
