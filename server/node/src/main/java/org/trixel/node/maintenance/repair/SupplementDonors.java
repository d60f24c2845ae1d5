package org.trixel.node.maintenance.repair;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ReplicaLocator;

/**
 * A broadcast tree for the halo supplements of a {@link HaloWidening}: names the <em>donor</em> from which this node
 * copies each one. Gathering a supplement takes a cut of every neighbouring tile, so only one of a tile's holders
 * gathers it (round 0), one holder at each other site copies from that one (round 1), and the rest copy within their
 * sites (round 2). Each node works out the tree for itself; nodes that disagree only gather more often.
 */
record SupplementDonors(PeerNetwork network, TileMap map) implements ReplicaLocator<ExpectedPiece> {
    /** The depth of the tree. A widening takes one round for each level. */
    static final int ROUNDS = 3;

    /** The round in which this node stores a tile's supplements: the first in which its donor has them. */
    int roundOf(Tile tile) {
        return donorOf(tile).map(donor -> network.isAtThisSite(donor) ? 2 : 1).orElse(0);
    }

    /** Empty if this node is the one to gather. */
    private Optional<Member> donorOf(Tile tile) {
        List<Member> live = map.holders(tile).stream()
                .filter(node -> !network.isSuspect(node))
                .toList();
        if (live.isEmpty()) {
            return Optional.empty();
        }
        Member gatherer = live.get(map.slotOf(tile) % live.size());
        Member firstHere = network.isAtThisSite(gatherer)
                ? gatherer
                : live.stream().filter(network::isAtThisSite).findFirst().orElse(network.self());
        return Optional.of(firstHere.equals(network.self()) ? gatherer : firstHere)
                .filter(donor -> !donor.equals(network.self()));
    }

    @Override
    public List<Member> holders(ExpectedPiece supplement) {
        return donorOf(supplement.key().tile()).stream().toList();
    }

    @Override
    public Collection<Member> handoffNodes(ExpectedPiece supplement) {
        return List.of();
    }
}
