package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.compute.groups.BandGroups;
import org.trixel.compute.groups.GridGroups;
import org.trixel.compute.groups.GroupRuns;
import org.trixel.compute.groups.GroupSink;
import org.trixel.compute.scan.CellCentres;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.PatchGrouping;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.piece.GridPatch;
import org.trixel.testing.RandomSearch;

class GroupSinkTest {
    private static final Tiling TILING = new Tiling(1, Calendar.DAY_MILLIS);

    static IntStream seeds() {
        return RandomSearch.seeds(20);
    }

    private static Map<String, Archive> archives(Random random) {
        RandomArchives draw = new RandomArchives(random);
        return Map.of(
                "d", draw.grid("d", Schema.Timing.INSTANTS),
                "p", draw.grid("p", Schema.Timing.INSTANTS),
                "q", draw.grid("q", Schema.Timing.INSTANTS));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void runsHoldEachCellsGroups(int seed) {
        Random random = new Random(seed);
        Map<String, Archive> archives = archives(random);
        RandomJobs jobs = new RandomJobs(random, archives);
        for (int i = 0; i < 5; i++) {
            Job job = RandomJobs.bind(jobs.next(), archives);
            if (job.spaceGroups().followFromCentres()) {
                checkBands(job, job.chunks(TILING).iterator().next());
            }
        }
    }

    private static void checkBands(Job job, Chunk chunk) {
        RectilinearGrid grid = (RectilinearGrid) job.driver().schema().geometry();
        GridGroups groups = new GridGroups(job, new ScanState(job, chunk, new byte[0], true));
        for (int row = 0; row < grid.rows(); row++) {
            int inBand = row % GridPatch.ROWS;
            BandGroups band = groups.of(row - inBand, 0, Math.ceilDiv(grid.columns(), GridPatch.COLUMNS));
            GroupRuns runs = band.runsOf(inBand);
            for (int column = 0; column < grid.columns(); column++) {
                PatchGrouping cell = PatchGrouping.of(
                        chunk, new CellCentres(new int[] {grid.latitude(row)}, new int[] {grid.longitude(column)}));
                LocalGroups local = cell.localGroups();
                List<Long> found = new ArrayList<>();
                for (int run = 0; run < runs.count(); run++) {
                    if (runs.start(run) <= column && column < runs.end(run)) {
                        found.add(runs.group(run));
                    }
                }
                assertThat(found)
                        .isEqualTo(local.sheets().stream()
                                .filter(sheet -> sheet[0] != 0)
                                .map(sheet -> local.groups()[sheet[0]])
                                .toList());
                assertThat(band.inChunk(inBand, column / Long.SIZE) >>> column & 1)
                        .isEqualTo(cell.cells().length);
            }
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void totalsBeyondALongAreExactAtAnyExponent(int seed) {
        Random random = new Random(seed);
        Job job =
                RandomJobs.bind("{from: d, time: [2020-02-28, 2020-03-02], compute: {s: sum(d.a)}}", archives(random));
        Chunk chunk = job.chunks(TILING).iterator().next();
        ScanState state = new ScanState(job, chunk, new byte[0], true);
        GroupRuns runs = new GridGroups(job, state).of(0, 0, 1).runsOf(0);
        int exponent = List.of(-1100, -1030, -40, 0, 940).get(random.nextInt(5));
        double centre = Math.scalb(random.nextDouble(), exponent + 60);
        int[] counts = random.ints(GridPatch.COLUMNS, 1, 1000).toArray();
        long[] units = random.longs(GridPatch.COLUMNS).toArray();
        BigDecimal quantum = exponent < 0 ? new BigDecimal("0.5").pow(-exponent) : BigDecimal.TWO.pow(exponent);
        BigDecimal expected = BigDecimal.ZERO;
        for (int x = 1; x < runs.end(0); x++) {
            expected = expected.add(quantum.multiply(BigDecimal.valueOf(units[x])))
                    .add(new BigDecimal(centre).multiply(BigDecimal.valueOf(counts[x])));
        }

        GroupSink sink = new GroupSink(state);
        Moments moments = (Moments) state.targets().getFirst().state();
        sink.enter(runs, 1, GridPatch.COLUMNS, 0, 0, counts, 0);
        sink.addCounts(moments);
        sink.addSums(moments, units, 0, exponent);
        sink.addCentre(moments, centre);

        ChunkMerge merge = new ChunkMerge(job, chunk);
        merge.add(state.drain());
        assertThat(merge.finish(1).getFirst().get().values()[0]).containsExactly(expected.doubleValue());
    }
}
