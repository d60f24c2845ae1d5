package org.trixel.compute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.trixel.compute.task.Partial;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.testing.RandomSearch;

class ChunkScanTest {
    private static final String TIME = "from: d\ntime: [2020-02-28, 2020-03-03]\n";
    private static final long NOON = RandomArchives.START + 12 * Calendar.HOUR_MILLIS;

    private final Random random = RandomSearch.random();

    /** One step of a square grid north-east of 10 N, 10 E. */
    private static Archive square(String name, int side, int microdegrees, IntToDoubleFunction value) {
        int[] axis =
                IntStream.range(0, side).map(i -> 10_000_000 + i * microdegrees).toArray();
        double[] values = IntStream.range(0, side * side).mapToDouble(value).toArray();
        Schema schema = new Schema(
                new RectilinearGrid(axis, axis),
                Schema.Timing.INSTANTS,
                Calendar.STANDARD,
                List.of(new Variable("a", "", List.of()), new Variable("b", "", List.of())));
        LayerValues layer = new LayerValues.Doubles(values, Packing.NONE);
        Archive.Field field = new Archive.Field(
                IngestUnit.Step.at(NOON),
                side,
                IntStream.range(0, values.length).map(cell -> axis[cell / side]).toArray(),
                IntStream.range(0, values.length).map(cell -> axis[cell % side]).toArray(),
                LongStream.generate(() -> NOON).limit(values.length).toArray(),
                List.of(layer, layer));
        return new Archive(new Dataset(name, schema, Halo.DEFAULT, Map.of()), List.of(field));
    }

    private record Setting(Job job, Chunk chunk, List<TileInput> tiles) {
        ChunkScan newScan() {
            return new ChunkScan(job, chunk, new byte[0], false);
        }

        Partial scan(byte[] query, boolean mayShareValues) {
            ChunkScan scan = new ChunkScan(job, chunk, query, mayShareValues);
            tiles.forEach(scan::add);
            return scan.drain();
        }
    }

    private Setting setting(String text, Map<String, Archive> archives) {
        Job job = RandomJobs.bind(text, archives);
        Chunk chunk = job.chunks(Tiling.DEFAULT).getFirst();
        return new Setting(job, chunk, new Store(archives, Tiling.DEFAULT, random).tilesOf(job, chunk));
    }

    private Setting setting(String text) {
        return setting(text, Map.of("d", square("d", 100, 100_000, _ -> random.nextGaussian())));
    }

    @Test
    void aMuchFinerPartnerIsMatchedSectionBySection() {
        Map<String, Archive> archives = Map.of(
                "d", square("d", 70, 200_000, _ -> random.nextInt(3)),
                "p", square("p", 700, 17_000, _ -> random.nextGaussian()));
        Job job = RandomJobs.bind(TIME + """
                join: {p: {match: cell}}
                where: p.a > 0
                group: {degrees: 1}
                compute: {x: mean(d.a), y: 'sum(p.b * d.a)'}
                """, archives);
        Answer expected = NaiveEngine.run(job, archives);
        Store store = new Store(archives, Tiling.DEFAULT, random);
        assertThat(expected.unmatched().get("p")).isPositive();
        assertThat(ShuffledRun.run(job, store, random, ChunkScan::new).firstDifferenceFrom(expected))
                .isEmpty();
    }

    @Test
    void aHoleInAHaloIsAnErrorAndNotAMissingPartner() {
        Map<String, Archive> archives =
                Map.of("d", square("d", 200, 100_000, _ -> 1), "p", square("p", 30, 1_000_000, _ -> 1));
        for (String use : List.of("where: p.a > 0\ncompute: {n: count(d.a)}", "compute: {n: sum(p.a)}")) {
            Setting setting = setting(TIME + "join: {p: {match: cell}}\n" + use, archives);
            ChunkScan scan = setting.newScan();
            assertThatThrownBy(() -> setting.tiles().forEach(tile -> scan.add(withoutHalo(tile))))
                    .hasMessageContaining("halo");
        }
    }

    private static TileInput withoutHalo(TileInput tile) {
        List<Patch> owned = requireNonNull(tile.partners().get("p")).stream()
                .filter(Patch::isOwned)
                .toList();
        return new TileInput(tile.tile(), tile.driving(), Map.of("p", owned), Map.of());
    }

    @Test
    void whatLiesOutsideTheJobIsNotRead() {
        for (String job : List.of(
                "from: d\ntime: [2020-02-28, '2020-02-28T12:00:00']\n",
                TIME + "region: {south: 10.01, north: 10.09, west: 10, east: 20}\n",
                TIME + "where: lat < 0\n")) {
            Setting setting = setting(job + "compute: {n: count(d.a)}");
            assertThat(setting.tiles()).isNotEmpty();
            setting.tiles().stream().map(ChunkScanTest::unreadable).forEach(setting.newScan()::add);
        }
    }

    private static TileInput unreadable(TileInput tile) {
        List<Patch> patches = tile.driving().stream()
                .map(patch -> Reflection.newProxy(GridPatch.class, (_, method, arguments) -> {
                    assertThat(method.getName()).isNotEqualTo("layer");
                    return method.invoke(patch, arguments);
                }))
                .map(Patch.class::cast)
                .toList();
        return new TileInput(tile.tile(), patches, Map.of(), Map.of());
    }

    @Test
    void anInterruptCancelsAScan() {
        Setting setting = setting(TIME + "compute: {n: count(d.a)}");
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> setting.scan(new byte[0], false))
                    .isInstanceOfSatisfying(
                            TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CANCELLED));
        } finally {
            Thread.interrupted();
        }
    }

    @Test
    void memoryFollowsTheGroupsTouchedAndIsUsedAgainAfterADrain() {
        Setting setting = setting(TIME + "group: {degrees: 1, time: day}\ncompute: {n: sum(d.a)}");
        ChunkScan scan = setting.newScan();
        long empty = scan.bytesHeld();
        setting.tiles().forEach(scan::add);
        assertThat(scan.bytesHeld() - empty)
                .isPositive()
                .isLessThan(ChunkMerge.bytesNeeded(setting.job(), setting.chunk()) / 100);
        long held = scan.bytesHeld();
        double[][] first = finished(setting, scan.drain());
        assertThat(scan.groupCount()).isZero();
        setting.tiles().forEach(scan::add);
        assertThat(scan.bytesHeld()).isEqualTo(held);
        assertThat(Arrays.deepEquals(finished(setting, scan.drain()), first)).isTrue();
    }

    private static double[][] finished(Setting setting, Partial partial) {
        ChunkMerge merge = new ChunkMerge(setting.job(), setting.chunk());
        merge.add(partial);
        return merge.finish(setting.job().groupsPerChunk()).getFirst().get().values();
    }

    @Test
    void quantilesSendValuesOnlyWhenAllowedAndThenFinishSooner() {
        Setting setting = setting(TIME + "compute: {median: 'quantile(d.a, 0.5)'}");
        Partial near = setting.scan(new byte[0], true);
        Partial far = setting.scan(new byte[0], false);
        assertThat(near.rawBytes()).isGreaterThan(10_000 * 6).isCloseTo(near.bytes().length, Offset.offset(10));
        assertThat(far.rawBytes()).isZero();
        assertThat(far.bytes().length).as("bytes for 10,000 values").isLessThan(2000);
        assertThat(passes(setting, true)).isEqualTo(1);
        assertThat(passes(setting, false)).isEqualTo(5);
    }

    private static int passes(Setting setting, boolean mayShareValues) {
        ChunkMerge merge = new ChunkMerge(setting.job(), setting.chunk());
        int passes = 0;
        double progress = 0;
        do {
            merge.add(setting.scan(merge.quantileQuery(), mayShareValues));
            assertThat(merge.progress(0)).isEqualTo(progress);
            progress = merge.progress(1);
            assertThat(progress).isStrictlyBetween(merge.progress(0), 1.0);
            passes++;
        } while (merge.nextPass());
        return passes;
    }

    @Test
    void aPassThatSeesOtherValuesThanTheLastFails() {
        Setting setting = setting(TIME + "compute: {median: 'quantile(d.a, 0.5)'}");
        ChunkMerge merge = new ChunkMerge(setting.job(), setting.chunk());
        Partial first = setting.scan(merge.quantileQuery(), false);
        merge.add(first);
        assertThat(merge.nextPass()).isTrue();
        assertThatThrownBy(() -> merge.add(first)).hasMessageContaining("corrupt");
        Partial second = setting.scan(merge.quantileQuery(), false);
        merge.add(second);
        merge.add(second);
        assertThatThrownBy(merge::nextPass).hasMessageContaining("values where the last saw");
    }

    @Test
    void aPartialForABandThatIsFinishedIsRefused() {
        Setting setting = setting(TIME + "group: {degrees: 1}\ncompute: {n: count(d.a)}");
        ChunkMerge merge = new ChunkMerge(setting.job(), setting.chunk());
        Partial partial = setting.scan(merge.quantileQuery(), true);
        List<Chunk> halves = merge.bands(30_000);
        merge.finish(halves.getFirst());
        merge.add(partial);
        merge.finish(halves.getLast());
        assertThatThrownBy(() -> merge.add(partial)).hasMessageContaining("already finished");
    }

    @Test
    void aPartialCutShortAnywhereIsRefused() {
        Setting setting = setting(TIME + "group: {degrees: 5}\ncompute: {s: std(d.a), m: min(d.a)}");
        byte[] whole = setting.scan(new byte[0], false).bytes();
        for (int length = 0; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> new ChunkMerge(setting.job(), setting.chunk()).add(cut))
                    .hasMessageContaining("corrupt");
        }
    }
}
