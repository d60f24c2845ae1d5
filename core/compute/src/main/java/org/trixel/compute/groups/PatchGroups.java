package org.trixel.compute.groups;

import java.util.List;

/**
 * The groups of one patch's cells.
 *
 * @param layers each must be scanned. There is one, unless the job regrids. They may be made anew each time.
 * @param cells a row bitmap of the patch's cells that are in any of them
 * @param counted those that this chunk, and no other, counts as scanned
 */
public record PatchGroups(List<BandGroups> layers, long[] cells, long[] counted, long bytesHeld) {}
