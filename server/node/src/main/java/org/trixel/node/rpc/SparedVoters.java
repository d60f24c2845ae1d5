package org.trixel.node.rpc;

import java.util.List;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Member;

/**
 * The voters that a large site keeps from work which others can do. Their cores are busy with the catalog, so they would
 * be the last to finish, and the catalog would wait for them too ({@code journal/decisions/hedging-the-tail.md}).
 */
public final class SparedVoters {
    private static final int MIN_NODES = 20;
    private static final int MIN_NODES_FOR_LARGE_SCANS = 100;
    private static final int MIN_NODES_A_VOTER = 4;

    private SparedVoters() {}

    /** For jobs, which need every core of a small site. */
    public static List<Member> at(String site, CatalogView catalog) {
        return isLarge(site, catalog) ? among(catalog.federation().membersAt(site), catalog) : List.of();
    }

    private static boolean isLarge(String site, CatalogView catalog) {
        return catalog.federation().membersAt(site).size() >= MIN_NODES;
    }

    /** Only where that costs at most a twentieth of the site's cores. */
    public static List<Member> fromLargeScansAt(String site, CatalogView catalog) {
        return catalog.federation().membersAt(site).size() < MIN_NODES_FOR_LARGE_SCANS ? List.of() : at(site, catalog);
    }

    public static List<Member> among(List<Member> nodes, CatalogView catalog) {
        List<Member> voters = catalog.voters().stream().filter(nodes::contains).toList();
        return MIN_NODES_A_VOTER * voters.size() <= nodes.size() ? voters : List.of();
    }
}
