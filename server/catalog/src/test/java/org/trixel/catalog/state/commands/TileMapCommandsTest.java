package org.trixel.catalog.state.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.assertRefused;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.state.TestLog;
import org.trixel.catalog.state.TileMapWriter;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipt;

class TileMapCommandsTest {
    private static final Tile TILE = Samples.tile(0);
    private static final Duration WAIT = Duration.ofSeconds(1);

    private Path folder;
    private TestLog log;
    private TileMapWriter tileMapWriter;
    private IngestRegistry ingestRegistry;
    private int slot;
    private List<Member> holders;
    private Member joiner;

    @BeforeEach
    void start(@TempDir Path temporary) {
        folder = temporary;
        log = new TestLog(folder);
        tileMapWriter = new TileMapWriter((command, _) -> log.append(command.toBuilder()));
        ingestRegistry = log.replica.ingests(tileMapWriter.log());
        slot = map().slotOf(TILE);
        holders = map().holders(TILE);
        joiner = map().candidates(TILE, "a").get(2);
    }

    @AfterEach
    void stop() {
        log.close();
    }

    @Test
    void aPendingMoveGivesTheJoinerDutiesAndTakesNoneAway() {
        beginMove();
        assertThat(map().holders(TILE)).isEqualTo(holders);
        assertThat(map().keeps(joiner, TILE)).isTrue();
        assertThat(map().holds(joiner, TILE)).isFalse();

        switchAll(proofs(_ -> true));
        assertThat(map().holds(joiner, TILE)).isTrue();
        assertThat(map().keeps(holders.getFirst(), TILE)).isFalse();
        assertThat(map().moves()).isEmpty();
    }

    @Test
    void aMoveNeedsTheJoinersProofAndEnoughOthers() {
        beginMove();
        switchAll(proofs(node -> !node.equals(joiner)));
        switchAll(proofs(node -> !node.equals(holders.get(2)) && !node.equals(holders.get(4))));
        assertThat(map().holders(TILE)).isEqualTo(holders);

        switchAll(proofs(node -> !node.equals(holders.get(2)) && !node.equals(holders.getFirst())));
        assertThat(map().holders(TILE)).contains(joiner);
    }

    @Test
    void aProofLapsesWhenItsNodeRestartsOrLosesItsDisk() {
        beginMove();
        ProofSet beforeRestart = proofs(_ -> true);
        log.register(joiner.name(), "disk-" + joiner, 2, 0);
        switchAll(beforeRestart);
        ProofSet beforeWipe = proofs(_ -> true);
        log.register(joiner.name(), "an empty disk", 2, 0);
        switchAll(beforeWipe);
        assertThat(map().holders(TILE)).isEqualTo(holders);
    }

    @Test
    void proofsFromBeforeAChangeSayNothingOfIt() {
        ProofSet early = proofs(_ -> true);
        beginMove();
        switchAll(early);
        assertThat(map().holders(TILE)).isEqualTo(holders);

        ProofSet ofCancelled = proofs(_ -> true);
        tileMapWriter.cancel(List.of(slot), List.of(), WAIT);
        assertThat(map().keeps(joiner, TILE)).isFalse();
        beginMove();
        switchAll(ofCancelled);
        assertThat(map().holders(TILE)).isEqualTo(holders);
    }

    @Test
    void whatWasIngestedAfterTheProofsStaysWithTheLeaver() {
        log.commit(Samples.steps(log.view, 0));
        beginMove();
        ProofSet proofs = proofs(_ -> true);
        log.commit(Samples.steps(log.view, 1));
        StoredBatch later = newestBatch();
        switchAll(proofs);

        assertThat(ingestRegistry.hintedCopiesOn(holders.getFirst(), Optional.empty(), 100))
                .containsExactly(new IngestRegistry.HintedCopy(later.serial(), later.id(), List.of(TILE)));
        assertThat(later.handoffNodes(TILE)).containsExactly(holders.getFirst());
    }

    @Test
    void aSplitNeedsEveryChildAndReplacesItsTileAtOnce() {
        TileSplit split = beginSplit(TILE, 1, 2);
        assertThat(map().leaves(TILE)).containsExactly(TILE);
        assertThat(map().leavesNowAndNext(TILE)).hasSize(9);

        BitSet lastChild = new BitSet();
        lastChild.set(split.slots().getLast());
        ProofSet.Builder lacking = proofs(_ -> true).toBuilder();
        lacking.getProofsBuilderList()
                .forEach(proof -> proof.setIncompleteSlots(ByteString.copyFrom(lastChild.toByteArray())));
        switchAll(lacking.build());
        assertThat(map().isLeaf(TILE)).isTrue();

        switchAll(proofs(_ -> true));
        assertThat(map().leaves(TILE)).isEqualTo(split.children()).allMatch(map()::isLeaf);
        assertThat(split.children()).map(map()::slotOf).isEqualTo(split.slots());
        assertThat(holders).noneMatch(holder -> map().keeps(holder, TILE));
    }

    @Test
    void anIngestThatASplitOvertakesCommitsAndIsHandedOffLeafByLeaf() {
        IngestManifest.Builder overtaken = Samples.steps(log.view, 0);
        List<Tile> leaves = beginSplit(TILE, 1, 1).children();
        switchAll(proofs(_ -> true));
        log.commit(overtaken);
        assertThat(newestBatch().handoffNodes(leaves.getLast())).hasSameElementsAs(holders);

        Member formerHolder = holders.getFirst();
        IngestRegistry.HintedCopy hintedCopy = ingestRegistry
                .hintedCopiesOn(formerHolder, Optional.empty(), 100)
                .getFirst();
        ingestRegistry.handoff(formerHolder, map(), Map.of(hintedCopy, receipts(leaves.subList(0, 3))), WAIT);
        assertThat(ingestRegistry.hintedCopiesOn(formerHolder, Optional.empty(), 100))
                .containsExactly(hintedCopy);
        ingestRegistry.handoff(formerHolder, map().at(0), Map.of(hintedCopy, receipts(leaves)), WAIT);
        assertThat(ingestRegistry.hintedCopiesOn(formerHolder, Optional.empty(), 100))
                .containsExactly(hintedCopy);
        ingestRegistry.handoff(formerHolder, map(), Map.of(hintedCopy, receipts(leaves)), WAIT);
        assertThat(ingestRegistry.hintedCopiesOn(formerHolder, Optional.empty(), 100))
                .isEmpty();
    }

    @Test
    void anIngestThatLeavesOutALeafIsRefused() {
        List<Tile> leaves = beginSplit(TILE, 1, 1).children();
        switchAll(proofs(_ -> true));
        IngestManifest.Builder manifest = Samples.steps(log.view, 0);
        manifest.getBatchesBuilder(0).clearReceipts().addAllReceipts(receipts(leaves.subList(1, 4)));
        assertRefused(ErrorCode.STALE_INGEST, () -> log.commit(manifest));

        manifest.getBatchesBuilder(0).addAllReceipts(receipts(leaves.subList(0, 1)));
        log.commit(manifest);
        assertThat(leaves)
                .allMatch(newestBatch()::has)
                .allMatch(leaf -> newestBatch().handoffNodes(leaf).isEmpty());
    }

    @Test
    void unsoundChangesAreRefused() {
        TileMap stale = map();
        TileSplit pending = beginSplit(TILE, 1, 1);
        assertRefused(ErrorCode.STALE_MAP, () -> tileMapWriter.begin(stale, Map.of(slot, holders), List.of(), WAIT));
        assertRefused(ErrorCode.BAD_ARGUMENT, () -> beginSplit(TILE, 2, 1));
        assertRefused(
                ErrorCode.BAD_ARGUMENT, () -> beginSplit(pending.children().getFirst(), 1, 1));
        assertRefused(
                ErrorCode.BAD_ARGUMENT,
                () -> beginSplit(new Tile(new Trixel(129), new TimeRange(0, Samples.HOUR)), 1, 1));
        assertRefused(ErrorCode.BAD_ARGUMENT, () -> beginSplit(Tile.timeless(TILE.trixel()), 1, 2));
        assertRefused(
                ErrorCode.BAD_ARGUMENT,
                () -> tileMapWriter.begin(map(), Map.of(slot, holders.subList(0, 4)), List.of(), WAIT));
    }

    @Test
    void theMapSurvivesARestart() {
        beginMove();
        Tile child = beginSplit(TILE, 1, 3).children().get(5);
        switchAll(proofs(_ -> true));
        beginSplit(child, 0, 2);
        tileMapWriter.begin(map(), Map.of(slot, holders), List.of(), WAIT);
        TileMap before = map();
        log.close();

        try (CatalogReplica restarted = new CatalogReplica(folder, log.federation, 100, () -> {})) {
            TileMap after = restarted.view().tileMap();
            assertThat(after.index()).isEqualTo(before.index());
            assertThat(after.splits()).isEqualTo(before.splits().toList()).hasSize(2);
            assertThat(after.moves()).isEqualTo(before.moves());
            assertThat(after.holdersOfSlot(slot)).contains(joiner);
        }
    }

    private TileMap map() {
        return log.view.tileMap();
    }

    private StoredBatch newestBatch() {
        return log.view
                .batches(Samples.RAIN.id(), TILE.period(), log.view.version())
                .getLast();
    }

    private void beginMove() {
        List<Member> next = new ArrayList<>(holders);
        next.set(0, joiner);
        tileMapWriter.begin(map(), Map.of(slot, next), List.of(), WAIT);
    }

    private TileSplit beginSplit(Tile tile, int levels, int parts) {
        List<Integer> slots = IntStream.range(0, parts << 2 * levels).boxed().toList();
        TileSplit split = new TileSplit(tile, levels, parts, slots, true);
        tileMapWriter.begin(map(), Map.of(), List.of(split), WAIT);
        return split;
    }

    private void switchAll(ProofSet proofs) {
        tileMapWriter.switchOver(List.copyOf(map().moves().keySet()), map().pendingSplits(), proofs, WAIT);
    }

    private ProofSet proofs(Predicate<Member> isComplete) {
        ProofSet.Builder set = ProofSet.newBuilder().setLogIndex(log.view.index());
        log.federation.members().stream()
                .filter(isComplete)
                .forEach(node -> set.addProofsBuilder()
                        .setSignature(Samples.receipt(log.view, node, List.of()).toBuilder()
                                .setStarts(log.view.startsOf(node))));
        return set.build();
    }

    private List<Receipt> receipts(List<Tile> leaves) {
        return log.federation.members().stream()
                .map(node -> Samples.receipt(
                        log.view,
                        node,
                        leaves.stream().filter(leaf -> map().holds(node, leaf)).toList()))
                .toList();
    }
}
