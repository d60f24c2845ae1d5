package org.trixel.job.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.job.Fixtures.rainJob;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.mesh.Box;
import org.trixel.mesh.Htm;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

class ChunkTest {
    private static final long DAY = Calendar.DAY_MILLIS;

    @Test
    void theGlobalDailyJobIsCutAtBuckets() {
        List<Chunk> chunks = rainJob("time: [2015-01-02, 2025-01-01]", "group: {degrees: 1, time: day}")
                .chunks(Tiling.DEFAULT);
        assertThat(chunks).hasSize(914).allMatch(chunk -> chunk.box().equals(Box.WORLD));
        assertThat(chunks.subList(1, 913))
                .allMatch(chunk -> chunk.times()
                        .equals(Tiling.DEFAULT.bucketOf(chunk.times().start())));
    }

    @Property(tries = 300)
    void aLongChunkIsExactlyARunOfTheUsualOnes(@ForAll long seed) {
        Random random = new Random(seed);
        ChunkList usual =
                randomGrouping(random).chunks(new Tiling(2, (1 + random.nextInt(100)) * Calendar.HOUR_MILLIS));
        int length = 1 + random.nextInt(8);
        ChunkList longer = usual.lengthened(length);
        if (!usual.mayLengthen()) {
            assertThat(longer).isSameAs(usual);
            return;
        }
        int next = 0;
        for (Chunk chunk : longer) {
            int[] run = usual.indexesOf(chunk.firstPeriod(), chunk.endPeriod()).toArray();
            assertThat(run).startsWith(next).hasSizeLessThanOrEqualTo(length);
            assertThat(usual.get(next).groupOf(0)).isEqualTo(chunk.groupOf(0));
            assertThat(IntStream.of(run)
                            .mapToLong(index -> usual.get(index).groupCount())
                            .sum())
                    .isEqualTo(chunk.groupCount());
            next += run.length;
        }
        assertThat(next).isEqualTo(usual.size());
        assertThat(longer).hasSizeLessThanOrEqualTo(usual.size() / length + 2);
    }

    @Test
    void aPointsLongSeriesIsOneChunk() {
        Job job = rainJob(
                "time: [2005-01-01, 2025-01-01]",
                "region: {south: 10, north: 10.1, west: 5, east: 5.1}",
                "group: {degrees: 0.1, time: hour}");
        assertThat(job.chunks(Tiling.DEFAULT)).hasSize(1);
    }

    @Test
    void anHourlyMapIsCutIntoBandsOfWholeBlocksOfSteps() {
        Job job = rainJob("time: [2015-01-02, 2015-02-01]", "group: {degrees: 1, time: hour}");
        List<Chunk> chunks = job.chunks(Tiling.DEFAULT);
        assertThat(chunks.get(9).periodCount()).isEqualTo(32);
        assertThat(chunks.get(9).times().start() % (32 * Calendar.HOUR_MILLIS)).isZero();
        assertThat(chunks).allMatch(chunk -> chunk.groupCount() <= job.groupsPerChunk());
        assertThat(chunks.stream().mapToLong(Chunk::groupCount).sum())
                .isEqualTo(job.grouping().count());
        assertThat(job.grouping().cutInTimeFirst().chunks(Tiling.DEFAULT))
                .allMatch(chunk -> chunk.periodCount() == 4 && chunk.box().equals(Box.WORLD));
    }

    @Test
    void aFineResultIsCutIntoBandsOfRows() {
        List<Chunk> chunks = rainJob("group: {degrees: 0.1, time: hour}").chunks(Tiling.DEFAULT);
        assertThat(chunks).hasSize(8760 * 25);
        assertThat(chunks.get(26).box()).isEqualTo(new Box(-82_800_000, -75_600_000, -180_000_000, 180_000_000));
    }

    @Test
    void onlyAMapOfEachCellIsCutAlongTheEdgesOfPatches() {
        String median = "quantile(fine.rate, 0.5)";
        assertThat(groupsPerChunk("0.1", "mean(fine.rate)")).isEqualTo(64 * 3600);
        assertThat(groupsPerChunk("0.1", median)).isEqualTo(32 * 3600);
        assertThat(groupsPerChunk("0.25", median)).isEqualTo(groupsPerChunk("1", median));
    }

    private static int groupsPerChunk(String degrees, String aggregate) {
        RectilinearGrid grid = new RectilinearGrid(
                IntStream.range(0, 1800).map(row -> row * 100_000 - 89_950_000).toArray(),
                IntStream.range(0, 3600)
                        .map(column -> column * 100_000 - 179_950_000)
                        .toArray());
        Schema schema = new Schema(
                grid, Schema.Timing.INSTANTS, Calendar.STANDARD, List.of(new Variable("rate", "", List.of())));
        String text = "{from: fine, time: [2015-01-01, 2016-01-01], group: {degrees: %s}, compute: {x: '%s'}}"
                .formatted(degrees, aggregate);
        return Job.bind(JobSpec.parse(text), "", name -> Optional.of(new Dataset(name, schema, Halo.DEFAULT, Map.of())))
                .groupsPerChunk();
    }

    @Test
    void aChunkOfDaysOfTheYearTouchesOnlyTheirBuckets() {
        Job job = rainJob("time: [2015-01-01, 2025-01-01]", "group: {degrees: 1, time: day_of_year}");
        Chunk first = job.chunks(Tiling.DEFAULT).getFirst();
        assertThat(Tiling.DEFAULT.bucketsOver(job.time()).stream().filter(first::mayTouch))
                .hasSizeBetween(10, 20);
    }

    @Test
    void axesRunEastwardPastTheAntimeridian() {
        assertThat(longitudes("west: 170, east: -165", 10)).containsExactly(175, 185, 195);
        assertThat(longitudes("west: 170, east: -180", 10)).containsExactly(175);
        assertThat(longitudes("west: 10, east: 5", 120)).containsExactly(0, 120, 240);
        assertThat(longitudes("west: 160, east: -179", 7)).containsExactly(159.5, 166.5, 173.5, 180.5, 183.5);
    }

    @Property(tries = 300)
    void everyCellBelongsToExactlyOneChunk(@ForAll long seed) {
        Random random = new Random(seed);
        Grouping grouping = randomGrouping(random);
        List<Chunk> chunks = grouping.chunks(new Tiling(2, (1 + random.nextInt(100)) * Calendar.HOUR_MILLIS));
        if (grouping.isSparse()) {
            chunks = halved(halved(halved(chunks)));
        } else {
            long next = 0;
            for (Chunk chunk : chunks) {
                assertThat(chunk.groupOf(0)).isEqualTo(next);
                assertThat(chunk.groupCount()).isLessThanOrEqualTo(grouping.groupsPerChunk());
                next += chunk.groupCount();
            }
            assertThat(next).isEqualTo(grouping.count());
        }
        Box region = grouping.region();
        int width = Microdegrees.eastward(region.west(), region.east() - 1) + 1;
        for (int cell = 0; cell < 20; cell++) {
            int height = region.north() - region.south() + (region.north() == Box.WORLD.north() ? 1 : 0);
            int latitude = region.south() + leaningToEnds(random, height);
            int longitude = Microdegrees.wrap(region.west() + leaningToEnds(random, width));
            TimeRange range = grouping.time().range();
            long time = range.start() + leaningToEnds(random, (int) (range.end() - range.start()));
            long group = grouping.space() instanceof SpaceGroups.Trixels(int level)
                    ? Htm.idOf(latitude, longitude, level)
                    : ((SpaceGroups.Degrees) grouping.space()).groupOf(latitude, longitude);

            assertThat(chunks.stream().filter(chunk -> chunk.periodOf(time) >= 0 && chunk.holdsSpace(group)))
                    .singleElement()
                    .matches(chunk -> chunk.box().contains(latitude, longitude)
                            && chunk.times().contains(time))
                    .matches(chunk -> chunk.mayTouch(
                            new Tile(Htm.trixelOf(latitude, longitude, 2), new TimeRange(time, time + 1))));
        }
    }

    private static Grouping randomGrouping(Random random) {
        long start = random.nextLong(-400 * DAY, 400 * DAY);
        TimeRange range = new TimeRange(start, start + random.nextLong(1, 3 * DAY));
        Calendar calendar = Calendar.values()[random.nextInt(3)];
        TimeGroups time = switch (random.nextInt(3)) {
            case 0 -> new TimeGroups.Whole(range);
            case 1 -> new CalendarPeriods(CalendarStep.values()[random.nextInt(4)], calendar, range);
            default -> new CyclicPeriods(CyclicPeriods.Kind.values()[random.nextInt(3)], calendar, range);
        };
        int south = leaningToEnds(random, 180) - 90;
        int north = south + 1 + leaningToEnds(random, 90 - south);
        int west = leaningToEnds(random, 361) - 180;
        int east = Microdegrees.wrap((west + 1L + leaningToEnds(random, 359)) * 1_000_000);
        Box region = new Box(south * 1_000_000, north * 1_000_000, west * 1_000_000, east);
        SpaceGroups space = random.nextInt(4) == 0
                ? new SpaceGroups.Trixels(random.nextInt(21))
                : new SpaceGroups.Degrees(random.nextInt(20, 100) * 1_000_000, region);
        return new Grouping(time, ValueGroups.NONE, space, region, 1 << random.nextInt(12), StampRule.AS_STAMPED);
    }

    private static List<Chunk> halved(List<Chunk> chunks) {
        return chunks.stream()
                .flatMap(chunk -> chunk.groupCount() > 1 ? chunk.halves().stream() : Stream.of(chunk))
                .toList();
    }

    private static int leaningToEnds(Random random, int bound) {
        return switch (random.nextInt(4)) {
            case 0 -> 0;
            case 1 -> bound - 1;
            default -> random.nextInt(bound);
        };
    }

    private static double[] longitudes(String edges, int degrees) {
        Job job = rainJob("region: {south: 0, north: 1, " + edges + "}", "group: {degrees: " + degrees + "}");
        return ((ResultAxis.Longitude) job.layout(0).axes().getLast()).degrees();
    }
}
