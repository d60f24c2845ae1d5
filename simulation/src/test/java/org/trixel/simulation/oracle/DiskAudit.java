package org.trixel.simulation.oracle;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.catalog.CatalogView;
import org.trixel.catalog.StoredBatch;
import org.trixel.catalog.state.Custody;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;

/** Looks at what the disks really hold, whatever receipts and reports say. */
public final class DiskAudit {
    private final Cluster cluster;
    private final CatalogView catalog;
    private final Set<PieceKey> committed = new LinkedHashSet<>();

    private final List<Loan> loans = new ArrayList<>();

    private record Loan(Member standIn, long serial, PieceKey key) {}

    public DiskAudit(Cluster cluster) {
        this.cluster = cluster;
        catalog = cluster.log().view();
        cluster.machines().forEach(machine -> machine.disk().onDrop(this::checkDrop));
    }

    public void checkNewestCommit() {
        for (CatalogView.Ingest ingest : catalog.ingestsAfter(catalog.index() - 1, 1)) {
            for (StoredBatch batch : ingest.batches()) {
                for (Tile tile : batch.footprint()) {
                    PieceKey key = new PieceKey(batch.id(), tile);
                    committed.add(key);
                    checkRule("commit", key, machine -> countsForCatalog(machine, key));
                    if (!tile.isTimeless()) {
                        batch.standIns(tile).forEach(node -> loans.add(new Loan(node, ingest.serial(), key)));
                    }
                }
                countMixedLoans(batch);
            }
        }
        // A loan that the commit did not list has ended already.
        checkEndedLoans();
    }

    private void countMixedLoans(StoredBatch batch) {
        if (batch.footprint().stream().anyMatch(Tile::isTimeless)
                && loans.stream().anyMatch(loan -> loan.key().batch().equals(batch.id()))) {
            cluster.world().count("stand-in for a long step");
        }
    }

    /** Once a stand-in is released, the holders must meet the rule by themselves. */
    public void checkEndedLoans() {
        for (Loan loan : List.copyOf(loans)) {
            PieceKey key = loan.key();
            if (!cluster.log()
                    .custody()
                    .lentTo(
                            loan.standIn(),
                            new Custody.Committed(loan.serial()),
                            key.batch().number())
                    .contains(key.tile())) {
                loans.remove(loan);
                cluster.world().count("piece handed back");
                checkRule("hand-back", key, machine -> isHolder(machine, key) && countsForCatalog(machine, key));
            }
        }
    }

    /** A copy that a fault has taken still counts only while the catalog cannot know of that. */
    private boolean countsForCatalog(Machine machine, PieceKey key) {
        return machine.disk().isIntact(key)
                || machine.disk().isLostUnnoticed(key, cluster.log().knownBootOf(machine.member()));
    }

    private void checkDrop(PieceKey key) {
        if (committed.contains(key)) {
            cluster.world().count("committed piece dropped");
            checkRule(
                    "drop",
                    key,
                    machine -> machine.disk().isIntact(key) || machine.disk().isLost(key));
        } else if (key.rim().equals(Halo.NONE)) {
            cluster.world().count("uncommitted piece swept");
        }
    }

    private void checkRule(String moment, PieceKey key, Predicate<Machine> counts) {
        List<Member> copies =
                cluster.machines().stream().filter(counts).map(Machine::member).toList();
        for (String site : cluster.federation().sites()) {
            long outside =
                    copies.stream().filter(copy -> !copy.site().equals(site)).count();
            cluster.world()
                    .check(
                            outside > cluster.spareNodes(),
                            "Too few copies: at its %s, only %s have %s",
                            moment,
                            copies,
                            key);
        }
    }

    /** A piece that a holder does not have intact, or that lies where nobody needs it. */
    public Optional<String> anyDisorder() {
        return cluster.machines().stream()
                .flatMap(machine -> Stream.concat(
                        committed.stream()
                                .filter(key -> isHolder(machine, key)
                                        && !machine.disk().isIntact(key))
                                .map(key -> machine.member() + " lacks " + key),
                        machine.disk().keys().stream()
                                .filter(key -> key.rim().equals(Halo.NONE))
                                .filter(key -> !committed.contains(key) || !isHolder(machine, key))
                                .map(key -> machine.member() + " still has " + key)))
                .findFirst();
    }

    private boolean isHolder(Machine machine, PieceKey key) {
        return key.tile().isTimeless() || catalog.tileMap().holders(key.tile()).contains(machine.member());
    }
}
