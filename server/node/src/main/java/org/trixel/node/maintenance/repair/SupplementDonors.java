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
 * From whom this node copies a halo supplement during a widening. Gathering a halo supplement takes a cut of every neighbour, so a tile's holders
 * form a tree: one gathers it, one at each other site copies that, and the rest copy within their sites. Nodes that
 * disagree about the tree only gather more often.
 */
record SupplementDonors(PeerNetwork network, TileMap map) implements ReplicaLocator<ExpectedPiece> {
    /** The depth of the tree. A widening takes one round for each level. */
    static final int ROUNDS = 3;

    /** The first in which this node's donor has the tile's halo supplements. */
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
