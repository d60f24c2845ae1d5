package org.trixel.simulation.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;

/** Checks that the holders which a backup's catalog names keep its pieces. */
public final class BackupAudit {
    private record Copy(Machine machine, PieceKey key) {}

    private final Cluster cluster;
    private final Copies copies;
    private final List<Copy> promised = new ArrayList<>();

    public BackupAudit(Cluster cluster) {
        this.cluster = cluster;
        copies = new Copies(cluster);
    }

    /** Returns what to run if this copy of the state becomes a backup. */
    public Runnable copyState() {
        List<Copy> named = named();
        return () -> promised.addAll(named);
    }

    public void check() {
        Set<Copy> needed = new HashSet<>(named());
        Set<BatchId> live = copies.batches().map(StoredBatch::id).collect(Collectors.toSet());
        for (Copy copy : promised) {
            cluster.world()
                    .check(
                            copies.hasUnlessLost(copy.machine(), copy.key()),
                            "%s has swept %s, which a backup names",
                            copy.machine().member(),
                            copy.key());
            if (!needed.contains(copy)) {
                cluster.world()
                        .count(
                                !live.contains(copy.key().batch())
                                        ? "removed batch held"
                                        : copies.catalog()
                                                        .tileMap()
                                                        .isSplit(copy.key().tile())
                                                ? "split tile held"
                                                : "moved slot held");
            }
        }
    }

    private List<Copy> named() {
        return copies.batches()
                .flatMap(copies::parts)
                .flatMap(part -> cluster.members().stream()
                        .filter(machine -> copies.isHolder(machine, part.batch(), part.leaf())
                                && machine.disk().isIntact(part.key()))
                        .map(machine -> new Copy(machine, part.key())))
                .toList();
    }
}
