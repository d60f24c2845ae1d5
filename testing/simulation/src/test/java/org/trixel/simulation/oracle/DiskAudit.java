package org.trixel.simulation.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.BulkIngestRegistry;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.v1.CompletenessProof;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Copies.Part;
import org.trixel.simulation.world.World;

/**
 * Checks the copy rule against the real contents of the simulated disks, whatever receipts, completeness proofs and
 * reports claim. It runs after log entries that commit or move pieces, and whenever a node drops a piece.
 */
public final class DiskAudit {
    private final Cluster cluster;
    private final World world;
    private final CatalogView catalog;
    private final Copies copies;
    /** Released ones too. */
    private final Map<BatchId, StoredBatch> committed = new LinkedHashMap<>();

    private final Set<UUID> begun = new HashSet<>();

    private Set<BatchId> live = Set.of();
    private List<HintedCopy> hintedCopies = List.of();
    private TileMap map;

    private record HintedCopy(Machine handoffNode, StoredBatch batch, Tile tile) {}

    public DiskAudit(Cluster cluster) {
        this.cluster = cluster;
        world = cluster.world();
        catalog = cluster.log().view();
        copies = new Copies(cluster);
        map = catalog.tileMap();
        cluster.onDrop(this::checkDrop);
    }

    public void check(Command entry) {
        if (entry.hasConfirm() || entry.hasRenew() || entry.hasRegister()) {
            return;
        }
        List<StoredBatch> batches = copies.batches().toList();
        if (!batches.stream().map(StoredBatch::id).allMatch(committed::containsKey)) {
            copies.ingests().forEach(this::checkPlacement);
        }
        live = batches.stream().map(StoredBatch::id).collect(Collectors.toSet());
        List<HintedCopy> hintedBefore = hintedCopies;
        hintedCopies = batches.stream().flatMap(this::hintedCopiesOf).toList();
        String moment = entry.getKindCase().name();
        for (StoredBatch batch : batches) {
            if (committed.putIfAbsent(batch.id(), batch) == null) {
                checkNew(moment, batch);
            }
        }
        if (entry.hasCommitPages()) {
            checkChosen(entry.getCommitPages());
        }
        if (entry.hasHandoff()) {
            hintedBefore.stream().filter(this::hasEnded).forEach(this::checkHandoff);
        }
        if (entry.hasSwitchOver() && catalog.tileMap().index() != map.index()) {
            checkSwitch(batches, entry.getSwitchOver().getProofs());
        }
        if (entry.hasLeave()
                && catalog.federation().formerMembers().size()
                        > map.federation().formerMembers().size()) {
            batches.stream()
                    .filter(batch ->
                            batch.serial() <= entry.getLeave().getProofs().getLogIndex())
                    .flatMap(copies::parts)
                    .forEach(part -> copies.checkRule(moment, part, copies::hasUnlessUnnoticed));
        }
        if (catalog.tileMap() != map || hintedCopies.size() != hintedBefore.size()) {
            batches.stream()
                    .flatMap(copies::parts)
                    .forEach(part -> copies.checkRule(moment, part, copies::hasUnlessLost));
        }
        map = catalog.tileMap();
    }

    /** The other checks take a batch's word for where its timeless tiles belong. */
    private void checkPlacement(CatalogView.Ingest ingest) {
        boolean isLarge = world.knobs().placesMasks()
                && List.of(Archive.LAND, Archive.MEANS).contains(Archive.ofId(ingest.dataset()));
        for (StoredBatch batch : ingest.batches()) {
            world.check(batch.isPlaced() == isLarge, "Batch %s of %s is misplaced", batch.id(), ingest.dataset());
        }
    }

    private Stream<HintedCopy> hintedCopiesOf(StoredBatch batch) {
        return cluster.machines().stream()
                .flatMap(machine -> copies.hintedTilesAt(machine, batch).stream()
                        .map(tile -> new HintedCopy(machine, batch, tile)));
    }

    private void checkNew(String moment, StoredBatch batch) {
        copies.parts(batch).forEach(part -> copies.checkRule(moment, part, copies::hasUnlessUnnoticed));
        if (batch.footprint().stream().anyMatch(Tile::isTimeless)
                && hintedCopiesOf(batch).findAny().isPresent()) {
            world.count("handoff node for a long step");
        }
        if (hintedCopiesOf(batch).anyMatch(hintedCopy -> catalog.tileMap().isSplit(hintedCopy.tile()))) {
            world.count("commit of a tile that was split meanwhile");
        }
    }

    /** The entry that begins a bulk ingest's installation must find the copies that its pages were staged with. */
    private void checkChosen(Command.CommitPages commit) {
        UUID ingest = UUID.fromString(commit.getIngest());
        BulkIngestRegistry registry = cluster.log().bulkIngests();
        if (registry.isInstalling(ingest) && begun.add(ingest)) {
            BitSet.valueOf(commit.getPages().toByteArray()).stream()
                    .boxed()
                    .flatMap(number -> registry.page(ingest, number).stream())
                    .flatMap(page -> copies.batches().filter(batch -> batch.serial() == page.serial()))
                    .flatMap(copies::parts)
                    .forEach(part -> copies.checkRule("commit of pages", part, copies::hasUnlessUnnoticed));
        }
    }

    private boolean hasEnded(HintedCopy hintedCopy) {
        return !copies.hintedTilesAt(hintedCopy.handoffNode(), hintedCopy.batch())
                .contains(hintedCopy.tile());
    }

    /** Once a handoff node is released, the holders must meet the rule by themselves. */
    private void checkHandoff(HintedCopy hintedCopy) {
        world.count("piece handed back");
        copies.parts(hintedCopy.batch(), hintedCopy.tile())
                .forEach(part -> copies.checkRule(
                        "handoff",
                        part,
                        (machine, key) -> copies.isHolder(machine, part.batch(), key.tile())
                                && copies.hasUnlessUnnoticed(machine, key)));
    }

    /**
     * Where the old copies are released, the new must meet the rule. Later batches' old copies become hinted copies
     * instead.
     */
    private void checkSwitch(List<StoredBatch> batches, ProofSet proofs) {
        List<Part> proven = new ArrayList<>();
        for (Part part : batches.stream().flatMap(copies::parts).toList()) {
            Tile leaf = part.leaf();
            if ((leaf.isTimeless() && !part.batch().isPlaced())
                    || (map.isLeaf(leaf) && catalog.tileMap().holders(leaf).containsAll(map.holders(leaf)))) {
                continue;
            }
            if (part.batch().serial() <= proofs.getLogIndex()) {
                copies.checkRule("switch", part, copies::hasUnlessUnnoticed);
                proven.add(part);
            } else {
                world.count("switch before a batch was proven");
            }
        }
        proofs.getProofsList().forEach(proof -> checkProof(proof, proven));
    }

    /** The rule has slack, which would hide one false proof. */
    private void checkProof(CompletenessProof proof, List<Part> proven) {
        Machine machine = cluster.machine(proof.getSignature().getNode());
        BitSet incomplete = BitSet.valueOf(proof.getIncompleteSlots().toByteArray());
        for (Part part : proven) {
            world.check(
                    !copies.isHolder(machine, part.batch(), part.leaf())
                            || incomplete.get(catalog.tileMap().slotOf(part.leaf()))
                            || copies.hasUnlessLost(machine, part.key()),
                    "False proof: %s lacks %s",
                    machine.member(),
                    part.key());
        }
    }

    private void checkDrop(PieceKey key) {
        if (!key.supplement().equals(Halo.NONE)) {
            return;
        }
        if (live.contains(key.batch())) {
            world.count("committed piece dropped");
            copies.parts(requireNonNull(committed.get(key.batch())), key.tile())
                    .forEach(part -> copies.checkRule("removal", part, copies::hasUnlessLost));
        } else {
            world.count(committed.containsKey(key.batch()) ? "released piece swept" : "uncommitted piece swept");
        }
    }

    /**
     * A change that is pending, a hinted copy, or a piece that a holder does not have intact, or that nobody needs
     * there.
     */
    public Optional<String> anyDisorder() {
        if (!map.moves().isEmpty() || !map.pendingSplits().isEmpty()) {
            return Optional.of(
                    "%d moves and %s are pending".formatted(map.moves().size(), map.pendingSplits()));
        }
        if (!cluster.log().bulkIngests().list().isEmpty()
                || copies.batches().anyMatch(batch -> batch.version() > catalog.version())) {
            return Optional.of("A bulk ingest has left pages");
        }
        if (!hintedCopies.isEmpty()) {
            HintedCopy hintedCopy = hintedCopies.getFirst();
            return Optional.of(hintedCopy.handoffNode().member() + " still has a hinted copy of " + hintedCopy.tile());
        }
        List<PieceKey> wanted = copies.batches()
                .flatMap(batch -> Stream.concat(
                        copies.parts(batch), batch.footprint().stream().map(base -> new Part(batch, base))))
                .map(Part::key)
                .distinct()
                .toList();
        return cluster.members().stream()
                .flatMap(machine -> Stream.concat(
                        wanted.stream()
                                .filter(key ->
                                        keeps(machine, key) && !machine.disk().isIntact(key))
                                .map(key -> machine.member() + " lacks " + key),
                        machine.disk().keys().stream()
                                .filter(key -> !live.contains(key.batch()) || !keeps(machine, key))
                                .map(key -> machine.member() + " still has " + key)))
                .findFirst();
    }

    private boolean keeps(Machine machine, PieceKey key) {
        return copies.keeps(machine, requireNonNull(committed.get(key.batch())), key.tile());
    }
}
