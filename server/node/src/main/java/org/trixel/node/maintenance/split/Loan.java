package org.trixel.node.maintenance.split;

import java.util.List;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;

/**
 * Who is asked first for a slice of a hot leaf: a part of its period, or all of it. A node that is no holder reads the
 * cells from its site, and its cache is then a disposable copy.
 *
 * @param nodes each takes an equal share of the jobs
 */
public record Loan(Tile slice, List<Member> nodes) {}
