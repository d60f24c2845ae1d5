package org.trixel.compute.scan;

import java.util.List;

/**
 * The space groups that some cells lie in. They are numbered from 1 as <i>members</i>, and member 0 is no group. Regions
 * may overlap, so there are as many <i>sheets</i> as any cell has groups, and each sheet gives each cell one member.
 *
 * @param groups by member; {@link PatchPlacement#OUTSIDE} for any other that is no group
 */
public record LocalGroups(List<int[]> sheets, long[] groups) {}
