package org.trixel.node.rpc;

import java.util.List;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Feature;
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
        return among(catalog.federation().membersAt(site), catalog.voters(), NODES_A_VOTER_FOR_LARGE_SCANS);
    }

    /** Whether the leader should ask to be last in every role, if it is there. Not if it is over a twentieth of the site. */
    public static boolean sparesLeaderAt(String site, CatalogView catalog) {
        return Feature.SPARED_LEADER.isIn(catalog.format())
                && catalog.federation().membersAt(site).size() >= NODES_A_VOTER_FOR_LARGE_SCANS;
    }

    public static List<Member> among(List<Member> nodes, CatalogView catalog) {
        return among(nodes, catalog.voters(), NODES_A_VOTER);
    }

    /** The nodes of a site that others may have as {@link Gateways}. */
    static List<Member> relaysAmong(List<Member> site, List<Member> allVoters) {
        List<Member> spared = among(site, allVoters, NODES_A_VOTER);
        return site.stream().filter(node -> !spared.contains(node)).toList();
    }

    private static List<Member> among(List<Member> nodes, List<Member> allVoters, int nodesAVoter) {
        List<Member> voters = allVoters.stream().filter(nodes::contains).toList();
        return nodesAVoter * voters.size() <= nodes.size() ? voters : List.of();
    }
}
