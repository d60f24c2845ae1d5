package org.trixel.node.rpc;

import java.util.List;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Member;

/**
 * The voters that a site keeps from work which others can do. Their cores are busy with the catalog, so they would
 * be the last to finish, and the catalog would wait for them too ({@code journal/decisions/hedging-the-tail.md}).
 */
public final class SparedVoters {
    private static final int NODES_A_VOTER = 4;
    private static final int NODES_A_VOTER_FOR_LARGE_SCANS = 20;

    private SparedVoters() {}

    /** None if they are over a quarter of the site. */
    public static List<Member> at(String site, CatalogView catalog) {
        return among(catalog.federation().membersAt(site), catalog);
    }

    /** None if they are over a twentieth. */
    public static List<Member> fromLargeScansAt(String site, CatalogView catalog) {
        return among(catalog.federation().membersAt(site), catalog, NODES_A_VOTER_FOR_LARGE_SCANS);
    }

    public static List<Member> among(List<Member> nodes, CatalogView catalog) {
        return among(nodes, catalog, NODES_A_VOTER);
    }

    private static List<Member> among(List<Member> nodes, CatalogView catalog, int nodesAVoter) {
        List<Member> voters = catalog.voters().stream().filter(nodes::contains).toList();
        return nodesAVoter * voters.size() <= nodes.size() ? voters : List.of();
    }
}
