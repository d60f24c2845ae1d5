package org.trixel.compute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.match.reduce.StepWindows;
import org.trixel.compute.match.reduce.TrixelSummary;
import org.trixel.compute.plain.JoinMatchers;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;

/** Every matcher against {@link BruteForceJoin}, on real pieces with their halos. */
class MatchersTest {
    private static final int MAX_CHECKED = 150;

    @Property(tries = 300)
    void nearest(@ForAll Random random) {
        check(new RandomJoins(random).draw("nearest"), random);
    }

    @Property(tries = 200)
    void radius(@ForAll Random random) {
        check(new RandomJoins(random).draw("radius"), random);
    }

    @Property(tries = 200)
    void trixel(@ForAll Random random) {
        check(new RandomJoins(random).draw("trixel"), random);
    }

    @Property(tries = 100)
    void window(@ForAll Random random) {
        check(new RandomJoins(random).draw("window"), random);
    }

    @Property(tries = 100)
    void offset(@ForAll Random random) {
        check(new RandomJoins(random).draw("offset"), random);
    }

    /** Evenly spread, so that the short cut answers, and with no room for its estimates to err. */
    @Property(tries = 150)
    void nearestByAHair(@ForAll Random random) {
        check(new RandomJoins(random).drawNearTies(MAX_CHECKED), random);
    }

    /** The distance is that of one pair, to the millimetre. */
    @Property(tries = 100)
    void radiusByAHair(@ForAll Random random) {
        RandomJoins.Case drawn = new RandomJoins(random).drawNearTies(MAX_CHECKED);
        check(new RandomJoins.Case(drawn.job().replace("nearest", "radius, reduce: sum"), drawn.archives()), random);
    }

    /** The same cut each time, so that matches are found in the cache unless their key tells the joins apart. */
    @Property(tries = 15)
    void cachedMatchesServeOnlyTheirOwnJoin(@ForAll Random random) {
        long seed = random.nextLong();
        RandomJoins.Case drawn = new RandomJoins(random).drawNearTies(40);
        Archive.Field scan = requireNonNull(drawn.archives().get("b")).fields().getFirst();
        Archive.Field driving =
                requireNonNull(drawn.archives().get("a")).fields().getFirst();
        List<LayerValues> swapped = scan.layers().reversed();
        for (String join :
                List.of("km: 30, within: 1h", "km: 0.02, within: 1h", "km: 30, within: 1h, direction: backward")) {
            String job = drawn.job().replaceFirst("km: [^}]*", join);
            for (RandomJoins.Case variant : List.of(
                    with(drawn, job, "b", scan),
                    with(drawn, job, "b", changed(scan, "g", 0, swapped)),
                    with(drawn, job, "b", changed(scan, "g", 40, swapped)),
                    with(drawn, job, "a", changed(driving, "g", 40, driving.layers())),
                    with(drawn, job, "b", scan, changed(scan, "h", 0, swapped)),
                    with(drawn, job, "b", scan, changed(scan, "f", 0, swapped)))) {
                check(variant, new Random(seed));
            }
        }
    }

    private static Archive.Field changed(Archive.Field field, String name, int northward, List<LayerValues> layers) {
        int[] latitudes =
                Arrays.stream(field.latitudes()).map(each -> each + northward).toArray();
        return new Archive.Field(new IngestUnit.Granule(name), 1, latitudes, field.longitudes(), field.times(), layers);
    }

    private static RandomJoins.Case with(RandomJoins.Case drawn, String job, String name, Archive.Field... fields) {
        Map<String, Archive> archives = new HashMap<>(drawn.archives());
        archives.put(name, new Archive(requireNonNull(archives.get(name)).dataset(), List.of(fields)));
        return new RandomJoins.Case(job, archives);
    }

    /** Too crowded for buckets, so that the tree answers. */
    @Property(tries = 100)
    void nearestInACrowd(@ForAll Random random) {
        check(new RandomJoins(random).drawCrowded("nearest", 1000), random);
    }

    @Property(tries = 2)
    void aSwathOfSeveralShards(@ForAll Random random) {
        for (String match : List.of("nearest", "radius", "trixel")) {
            check(new RandomJoins(random).drawCrowded(match, 40_000), random);
        }
    }

    private static void check(RandomJoins.Case drawn, Random random) {
        Job job = Job.bind(
                JobSpec.parse(drawn.job()),
                "",
                name -> Optional.of(requireNonNull(drawn.archives().get(name)).dataset()));
        Join join = job.joins().getFirst();
        Tiling tiling = new Tiling(random.nextInt(4), Calendar.DAY_MILLIS);
        Archive partner = requireNonNull(drawn.archives().get(join.dataset().name()));
        Dataset widened =
                new Dataset(partner.dataset().name(), partner.dataset().schema(), join.reach(), Map.of());
        Map<Tile, List<Patch>> partners = (random.nextBoolean() && RandomJoins.HALO.covers(join.reach())
                        ? partner
                        : new Archive(widened, partner.fields()))
                .cut(tiling, random);
        BruteForceJoin oracle = new BruteForceJoin(join, partner);
        double share = (double) MAX_CHECKED
                / requireNonNull(drawn.archives().get("a")).fields().stream()
                        .mapToInt(field -> field.latitudes().length)
                        .sum();
        requireNonNull(drawn.archives().get("a")).cut(tiling, random).forEach((tile, patches) -> {
            TileInput input = input(join, tile, patches, partners);
            JoinMatcher matcher = JoinMatchers.of(job, join, input);
            for (Patch driver : input.driving()) {
                JoinMatcher.Partners found = matcher.partnersOf(driver);
                for (int step = 0; step < driver.stepCount(); step++) {
                    compare(job, driver, step, found, oracle, () -> random.nextDouble() < share);
                }
            }
            SwathMaps.check(job, input, matcher);
        });
    }

    /** Asks for all the job's cells, and checks a sample; then asks for the sample alone, to check the unmatched. */
    private static void compare(
            Job job,
            Patch driver,
            int step,
            JoinMatcher.Partners found,
            BruteForceJoin oracle,
            BooleanSupplier isSampled) {
        int[] layers = job.joins().getFirst().layers();
        int[] cells = IntStream.range(0, driver.cellCount())
                .filter(cell -> job.time().contains(driver.time(step, cell))
                        && job.region().contains(driver.latitude(cell), driver.longitude(cell)))
                .toArray();
        double[][] values = new double[layers.length][cells.length];
        found.gather(step, cells, cells.length, values);
        int[] sample = IntStream.range(0, cells.length)
                .filter(_ -> isSampled.getAsBoolean())
                .toArray();
        int unmatched = 0;
        for (int i : sample) {
            List<BruteForceJoin.Cell> partners =
                    oracle.partners(driver.latitude(cells[i]), driver.longitude(cells[i]), driver.time(step, cells[i]));
            unmatched += partners.isEmpty() ? 1 : 0;
            for (int k = 0; k < layers.length; k++) {
                assertThat(Double.valueOf(values[k][i]))
                        .as(
                                "%s at %s, %s",
                                job.layout(0).jobText(), driver.latitude(cells[i]), driver.longitude(cells[i]))
                        .isEqualTo(Double.valueOf(oracle.value(partners, layers[k])));
            }
        }
        assertThat(found.gather(step, Arrays.stream(sample).map(i -> cells[i]).toArray(), sample.length, values))
                .isEqualTo(unmatched);
    }

    private static TileInput input(Join join, Tile tile, List<Patch> driving, Map<Tile, List<Patch>> partners) {
        if (join.match() instanceof Match.InTrixel(int level, var _)
                && level < tile.trixel().level()) {
            List<byte[]> summaries = partners.keySet().stream()
                    .filter(other ->
                            other.trixel().ancestor(level).equals(tile.trixel().ancestor(level)))
                    .map(other -> TrixelSummary.of(
                                    join,
                                    tile.trixel().ancestor(level),
                                    owned(requireNonNull(partners.get(other))),
                                    StepWindows.stepsOf(join, owned(driving), TimeRange.ALWAYS))
                            .bytes())
                    .toList();
            return new TileInput(tile, owned(driving), Map.of(), Map.of(join.alias(), summaries));
        }
        Tile home = join.dataset().schema().isTimeless() ? Tile.timeless(tile.trixel()) : tile;
        return new TileInput(
                tile, owned(driving), Map.of(join.alias(), partners.getOrDefault(home, List.of())), Map.of());
    }

    private static List<Patch> owned(List<Patch> patches) {
        return patches.stream().filter(Patch::isOwned).toList();
    }
}
