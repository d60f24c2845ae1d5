package org.trixel.simulation.oracle;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.IngestState;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;

/**
 * The audits' view of replication: which nodes must keep which cells according to the newest catalog, and whose disks
 * really have them. It checks the copy rule against those disks.
 */
record Copies(Cluster cluster) {
    /** The cells that a batch has in a leaf. */
    record Part(StoredBatch batch, Tile leaf) {
        PieceKey key() {
            return new PieceKey(batch.id(), leaf);
        }
    }

    CatalogView catalog() {
        return cluster.log().view();
    }

    List<CatalogView.Ingest> ingests() {
        return catalog().ingestsAfter(0, Integer.MAX_VALUE);
    }

    Stream<StoredBatch> batches() {
        return ingests().stream().flatMap(ingest -> Streams.stream(ingest.batches()));
    }

    Stream<Part> parts(StoredBatch batch) {
        return batch.footprint().stream().flatMap(base -> parts(batch, base));
    }

    /** Those that share cells with a tile, which may be larger or smaller than a leaf. */
    Stream<Part> parts(StoredBatch batch, Tile tile) {
        return catalog().tileMap().leaves(catalog().tileMap().tilings().baseOf(tile)).stream()
                .filter(leaf -> leaf.contains(tile) || tile.contains(leaf))
                .map(leaf -> new Part(batch, leaf));
    }

    /** At a site without a holder of a timeless tile, every node keeps it. */
    boolean keeps(Machine machine, StoredBatch batch, Tile tile) {
        return isHolder(machine, batch, tile)
                || (tile.isTimeless()
                        && batch.isPlaced()
                        && catalog().tileMap().isLeaf(tile)
                        && catalog().tileMap().holders(tile).stream()
                                .noneMatch(holder ->
                                        holder.site().equals(machine.member().site())));
    }

    /** Such a base tile stays on every node when it is split. */
    boolean isOnEveryNode(StoredBatch batch, Tile tile) {
        return tile.isTimeless()
                && !batch.isPlaced()
                && catalog().tileMap().lineage(tile).isEmpty();
    }

    boolean isHolder(Machine machine, StoredBatch batch, Tile tile) {
        return isOnEveryNode(batch, tile)
                ? catalog().federation().members().contains(machine.member())
                : catalog().tileMap().holds(machine.member(), tile);
    }

    List<Tile> hintedTilesAt(Machine machine, StoredBatch batch) {
        return cluster.log()
                .ingests()
                .hintedTiles(
                        machine.member(),
                        new IngestState.Committed(batch.serial()),
                        batch.id().number());
    }

    /** A copy that a fault has taken still counts while the catalog cannot know of that. */
    boolean hasUnlessUnnoticed(Machine machine, PieceKey key) {
        return machine.disk().isIntact(key)
                || machine.disk().isLostUnnoticed(key, cluster.log().knownBootOf(machine.member()));
    }

    /** For a step that promises only to take away nothing: what faults have taken is not its doing. */
    boolean hasUnlessLost(Machine machine, PieceKey key) {
        return machine.disk().isIntact(key) || machine.disk().isLost(key);
    }

    /** Counts only copies that may not be swept: a holder's, and a hinted copy of the leaf or of a tile around it. */
    void checkRule(String moment, Part part, BiPredicate<Machine, PieceKey> has) {
        Tile base = catalog().tileMap().tilings().baseOf(part.leaf());
        checkCopies(moment, isOnEveryNode(part.batch(), base) ? new Part(part.batch(), base) : part, has);
    }

    private void checkCopies(String moment, Part part, BiPredicate<Machine, PieceKey> has) {
        List<Member> copies = cluster.members().stream()
                .filter(machine -> (isHolder(machine, part.batch(), part.leaf()) && has.test(machine, part.key()))
                        || hintedTilesAt(machine, part.batch()).stream()
                                .anyMatch(hinted -> hinted.contains(part.leaf())
                                        && has.test(
                                                machine,
                                                new PieceKey(part.batch().id(), hinted))))
                .map(Machine::member)
                .toList();
        for (String site : catalog().federation().sites()) {
            long outside =
                    copies.stream().filter(copy -> !copy.site().equals(site)).count();
            cluster.world()
                    .check(
                            outside > cluster.spareNodes(),
                            "Too few copies: at a %s, only %s have and must keep %s",
                            moment,
                            copies,
                            part.key());
        }
    }
}
