package org.trixel.piece.cut;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.trixel.model.time.Calendar.HOUR_MILLIS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import org.trixel.mesh.Htm;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.CellHashes;
import org.trixel.piece.Format3Writer;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.codec.PieceFormat;

/** A piece that is cut down is compared with what the {@link PieceCutter} gives at the finer tiling. */
@PropertyDefaults(tries = 60, shrinking = ShrinkingMode.OFF)
class PieceSplitterPropertiesTest {
    private static final Predicate<Patch> OWNED = Patch::isOwned;
    private static final Predicate<Patch> HALO = OWNED.negate();

    @Property(tries = 25)
    void cuttingDownGivesTheCellsOfAFinerCut(@ForAll long seed) {
        Random random = new Random(seed);
        Scenario coarse = Scenario.random(seed);
        // Shorter buckets would make other steps long, so bounded ones are divided in time by another test.
        int parts = coarse.dataset().schema().timing() == Schema.Timing.BOUNDED ? 1 : Scenario.pick(random, 1, 2, 6);
        Tiling tiling = new Tiling(
                Math.min(4, coarse.tiling().level() + random.nextInt(3)),
                coarse.tiling().bucketMillis() / parts);
        Scenario fine = new Scenario(coarse.dataset(), tiling, coarse.budgetBytes(), coarse.sources());
        List<Batch> expected = fine.cut();
        List<Batch> batches = coarse.cut();
        for (Tile base : someTiles(batches, random)) {
            List<Tile> targets = children(base, tiling.level(), base.isTimeless() ? 1 : parts);
            Map<Tile, List<byte[]>> found = recut(coarse, piecesOf(batches, base), targets);
            for (Tile target : targets) {
                assertSamePieces(coarse, requireNonNull(found.get(target)), piecesOf(expected, target));
            }
        }
    }

    @Property
    void aStepIsLongByItsBucketHoweverShortThePeriod(@ForAll long seed) {
        Scenario scenario = LongStream.iterate(seed, next -> next + 1)
                .mapToObj(Scenario::random)
                .filter(found -> found.dataset().schema().timing() == Schema.Timing.BOUNDED)
                .findFirst()
                .orElseThrow();
        List<Batch> batches = scenario.cut();
        for (Tile base : someTiles(batches, new Random(seed))) {
            List<byte[]> pieces = piecesOf(batches, base);
            List<Tile> targets = children(base, base.trixel().level(), base.isTimeless() ? 1 : 6);
            recut(scenario, pieces, targets).forEach((target, found) -> {
                TimeRange reach =
                        target.period().widenedBy(scenario.dataset().halo().millis());
                List<Cell> expected = cellsOf(scenario, pieces, _ -> true).stream()
                        .filter(cell -> reach.contains(cell.time())
                                || (((IngestUnit.Step) cell.unit()).bounds().overlaps(target.period())
                                        && !scenario.isLong(cell)))
                        .toList();
                CutterPropertiesTest.assertSameCells(cellsOf(scenario, found, _ -> true), expected);
            });
        }
    }

    @Property
    void cuttingInStagesToAnyDepthGivesTheSameCells(@ForAll long seed) {
        Random random = new Random(seed);
        Scenario scenario = Scenario.random(seed);
        List<Cell> cells = scenario.cells();
        Assume.that(!cells.isEmpty());
        Cell cell = cells.get(random.nextInt(cells.size()));
        Tile base = scenario.tileOf(cell.latitude(), cell.longitude(), cell.time());
        Trixel deep = Htm.trixelOf(cell.latitude(), cell.longitude(), 7 + random.nextInt(8));
        TimeRange hour = base.isTimeless() ? base.period() : new Tiling(0, HOUR_MILLIS).bucketOf(cell.time());
        Tile middle = new Tile(deep.ancestor(5), base.period());
        Tile target = new Tile(deep, hour);

        List<byte[]> pieces = piecesOf(scenario.cut(), base);
        List<byte[]> direct =
                requireNonNull(recut(scenario, pieces, List.of(target)).get(target));
        List<byte[]> halfway =
                requireNonNull(recut(scenario, pieces, List.of(middle)).get(middle));
        assertSamePieces(
                scenario,
                requireNonNull(recut(scenario, halfway, List.of(target)).get(target)),
                direct);
        CutterPropertiesTest.assertSameCells(
                cellsOf(scenario, direct, OWNED),
                cells.stream()
                        .filter(other -> hour.contains(other.time())
                                && Htm.idOf(other.latitude(), other.longitude(), deep.level()) == deep.id())
                        .toList());
    }

    @Property
    void aHaloInPartsHasJustTheCellsOfAWholeOne(@ForAll long seed) {
        Scenario wide = Scenario.random(seed);
        Dataset dataset = wide.dataset();
        List<Batch> narrow = wide.withHalo(Halo.NONE).cut();
        Random random = new Random(seed);
        for (Tile base : someTiles(narrow, random)) {
            Piece source = open(piecesOf(narrow, base).getFirst());
            for (Tile target : children(base, base.trixel().level() + 1, 1)) {
                List<byte[]> parts = new ArrayList<>();
                for (OptionalInt next = OptionalInt.of(0); next.isPresent(); ) {
                    var part = HaloSupplements.extractPart(
                            source,
                            next.getAsInt(),
                            1 + random.nextInt(500),
                            dataset,
                            target,
                            dataset.halo(),
                            wide.tiling());
                    part.piece().ifPresent(parts::add);
                    next = part.next();
                }
                List<byte[]> whole =
                        HaloSupplements.extract(source, dataset, target, dataset.halo(), wide.tiling()).stream()
                                .toList();
                CutterPropertiesTest.assertSameCells(cellsOf(wide, parts, _ -> true), cellsOf(wide, whole, _ -> true));
            }
        }
    }

    @Property
    void aSupplementFromATileAroundItsTargetLeavesOutWhatTheTargetOwns(@ForAll long seed) {
        Scenario wide = Scenario.random(seed);
        List<Batch> narrow = wide.withHalo(Halo.NONE).cut();
        for (Tile base : someTiles(narrow, new Random(seed))) {
            List<byte[]> pieces = piecesOf(narrow, base);
            Set<Cell> ownedByBase = new HashSet<>(cellsOf(wide, pieces, OWNED));
            List<Tile> targets = children(base, base.trixel().level() + 1, base.isTimeless() ? 1 : 2);
            recut(wide, pieces, targets).forEach((target, found) -> {
                List<byte[]> supplements = pieces.stream()
                        .flatMap(
                                piece -> HaloSupplements.extract(
                                        open(piece),
                                        wide.dataset(),
                                        target,
                                        wide.dataset().halo(),
                                        wide.tiling())
                                        .stream())
                        .toList();
                CutterPropertiesTest.assertSameCells(
                        cellsOf(wide, supplements, _ -> true),
                        cellsOf(wide, found, HALO).stream()
                                .filter(ownedByBase::contains)
                                .toList());
            });
        }
    }

    @Property(tries = 30)
    void aPieceCutToItsOwnTileIsUnchangedAndItsCorruptionIsNoticed(@ForAll long seed, @ForAll PieceFormat format) {
        Scenario scenario = Scenario.random(seed);
        List<Batch> batches = scenario.cut();
        for (Tile tile : someTiles(batches, new Random(seed))) {
            byte[] cut = piecesOf(batches, tile).getFirst();
            byte[] piece = format == PieceFormat.V3 ? Format3Writer.rewrite(cut) : cut;
            List<byte[]> again = recut(scenario, List.of(piece), List.of(tile)).getOrDefault(tile, List.of());
            assertThat(again).hasSize(1);
            assertThat(CellHashes.digestOf(PieceBytes.of(again.getFirst())))
                    .isEqualTo(CellHashes.digestOf(PieceBytes.of(piece)));
            if (format == PieceFormat.V4) {
                // Its shapes and lists of steps may be numbered anew, and a number may take a byte more.
                assertThat(again.getFirst().length).isCloseTo(piece.length, withinPercentage(1));
            }

            byte[] damaged = Arrays.copyOf(piece, piece.length);
            damaged[damaged.length - 1] ^= 1;
            assertThatThrownBy(() -> recut(scenario, List.of(damaged), List.of(tile)))
                    .isInstanceOfSatisfying(
                            TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT_DATA));
        }
    }

    @Property(tries = 25)
    void aSliceInTimeReadsAsIfItWereCut(@ForAll long seed) {
        Scenario scenario = Scenario.random(seed);
        Dataset dataset = scenario.dataset();
        List<Batch> batches = scenario.cut();
        for (Tile base : someTiles(batches, new Random(seed))) {
            byte[] piece = piecesOf(batches, base).getFirst();
            List<Tile> slices = children(base, base.trixel().level(), base.isTimeless() ? 1 : 4);
            recut(scenario, List.of(piece), slices).forEach((slice, cut) -> {
                List<Patch> lazy = PieceSplitter.lazilyWithin(
                                slice, base, open(piece), dataset, dataset.halo(), scenario.tiling())
                        .patches(dataset, _ -> true);
                for (Predicate<Patch> kind : List.of(OWNED, HALO)) {
                    CutterPropertiesTest.assertSameCells(
                            lazy.stream()
                                    .filter(kind)
                                    .flatMap(patch ->
                                            Cell.of(patch, dataset.schema().layerCount()).stream())
                                    .toList(),
                            cellsOf(scenario, cut, kind));
                }
            });
        }
    }

    @Property(tries = 25)
    void anUncutPieceReadsAsIfItWereCut(@ForAll long seed) {
        Scenario scenario = Scenario.random(seed);
        Dataset dataset = scenario.dataset();
        List<Batch> batches = scenario.cut();
        for (Tile base : someTiles(batches, new Random(seed))) {
            byte[] piece = piecesOf(batches, base).getFirst();
            byte[] uncut = Piece.markUncut(piece.clone());
            Piece.verify(uncut);
            assertThatThrownBy(() -> open(uncut).patches(dataset, _ -> true)).hasMessageContaining("larger tile");
            List<Tile> targets = children(base, base.trixel().level() + 1, base.isTimeless() ? 1 : 2);
            recut(scenario, List.of(piece), targets).forEach((target, cut) -> {
                List<Patch> lazy = PieceSplitter.lazily(target, open(uncut), dataset, dataset.halo(), scenario.tiling())
                        .patches(dataset, _ -> true);
                for (Predicate<Patch> kind : List.of(OWNED, HALO)) {
                    CutterPropertiesTest.assertSameCells(
                            lazy.stream()
                                    .filter(kind)
                                    .flatMap(patch ->
                                            Cell.of(patch, dataset.schema().layerCount()).stream())
                                    .toList(),
                            cellsOf(scenario, cut, kind));
                }
            });
        }
    }

    @Property(tries = 25)
    void aPieceReadInPlaceGivesTheHaloOfAnExtractWhetherItIsCutOrNot(@ForAll long seed) {
        Scenario wide = Scenario.random(seed);
        Dataset dataset = wide.dataset();
        List<Batch> narrow = wide.withHalo(Halo.NONE).cut();
        Random random = new Random(seed);
        for (Tile base : someTiles(narrow, random)) {
            byte[] piece = piecesOf(narrow, base).getFirst();
            Piece uncut = open(Piece.markUncut(piece.clone()));
            List<Tile> leaves = children(base, base.trixel().level() + 1, base.isTimeless() ? 1 : 2);
            recut(wide, List.of(piece), leaves).forEach((source, cut) -> {
                Tile target = leaves.get(random.nextInt(leaves.size()));
                List<byte[]> expected =
                        HaloSupplements.extract(open(cut.getFirst()), dataset, target, dataset.halo(), wide.tiling())
                                .stream()
                                .toList();
                for (Piece stored : List.of(uncut, open(cut.getFirst()))) {
                    List<Patch> lazy = HaloSupplements.lazilyFrom(
                                    source, stored, dataset, target, dataset.halo(), wide.tiling())
                            .patches(dataset, _ -> true);
                    assertThat(lazy).noneMatch(OWNED);
                    CutterPropertiesTest.assertSameCells(
                            lazy.stream()
                                    .flatMap(patch ->
                                            Cell.of(patch, dataset.schema().layerCount()).stream())
                                    .toList(),
                            cellsOf(wide, expected, HALO));
                }
            });
        }
    }

    private static Map<Tile, List<byte[]>> recut(Scenario scenario, List<byte[]> pieces, List<Tile> targets) {
        Map<Tile, List<byte[]>> found = new HashMap<>();
        for (byte[] piece : pieces) {
            PieceSplitter.toFirstThatFit(
                            targets,
                            open(piece),
                            scenario.dataset(),
                            scenario.dataset().halo(),
                            scenario.tiling())
                    .forEach((target, bytes) -> {
                        Piece.verify(bytes);
                        found.computeIfAbsent(target, _ -> new ArrayList<>()).add(bytes);
                    });
        }
        return found;
    }

    private static void assertSamePieces(Scenario scenario, List<byte[]> actual, List<byte[]> expected) {
        for (Predicate<Patch> kind : List.of(OWNED, HALO)) {
            CutterPropertiesTest.assertSameCells(cellsOf(scenario, actual, kind), cellsOf(scenario, expected, kind));
        }
    }

    private static List<Cell> cellsOf(Scenario scenario, List<byte[]> pieces, Predicate<Patch> wanted) {
        return pieces.stream()
                .flatMap(piece -> Cell.of(piece, scenario.dataset(), wanted).stream())
                .toList();
    }

    private static List<Tile> someTiles(List<Batch> batches, Random random) {
        Set<Tile> all = new TreeSet<>();
        batches.forEach(batch -> all.addAll(batch.pieces().keySet()));
        List<Tile> tiles = new ArrayList<>(all);
        Collections.shuffle(tiles, random);
        return tiles.subList(0, Math.min(3, tiles.size()));
    }

    private static List<byte[]> piecesOf(List<Batch> batches, Tile tile) {
        return batches.stream()
                .filter(batch -> batch.pieces().containsKey(tile))
                .map(batch -> batch.pieces().get(tile))
                .toList();
    }

    private static List<Tile> children(Tile tile, int level, int parts) {
        int shift = 2 * (level - tile.trixel().level());
        long length = tile.period().length() / parts;
        List<Tile> children = new ArrayList<>();
        for (long id = tile.trixel().id() << shift; id < tile.trixel().id() + 1 << shift; id++) {
            for (long start = tile.period().start(); start < tile.period().end(); start += length) {
                children.add(new Tile(new Trixel(id), new TimeRange(start, start + length)));
            }
        }
        return children;
    }

    private static Piece open(byte[] piece) {
        return Piece.open(PieceBytes.of(piece));
    }
}
