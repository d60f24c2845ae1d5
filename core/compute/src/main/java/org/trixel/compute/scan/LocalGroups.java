package org.trixel.compute.scan;

import java.util.List;

/**
 * A dictionary encoding of the space groups that the cells of one patch lie in. Those groups are numbered from 1 as
 * <i>local groups</i>, and local group 0 means no group. A <i>sheet</i> is an array that gives each cell one local
 * group. There is usually one sheet, but regions may overlap, so there are as many as any cell has groups.
 *
 * @param groups for each local group, its space group, or {@link PatchGrouping#OUTSIDE} if it stands for none
 */
public record LocalGroups(List<int[]> sheets, long[] groups) {}
