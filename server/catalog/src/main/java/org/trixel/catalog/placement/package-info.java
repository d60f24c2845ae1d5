/**
 * Data placement: which tiles exist, which nodes hold each, and how many copies make an ingest safe. Read
 * {@link TileMap} first, then {@link CopyRule}. {@link SeatPlan} says where the catalog's own voters are. These classes
 * are plain values and functions, which know nothing of the log or the disk.
 */
package org.trixel.catalog.placement;
