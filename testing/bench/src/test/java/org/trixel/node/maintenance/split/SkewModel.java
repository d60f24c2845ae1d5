package org.trixel.node.maintenance.split;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.mesh.Box;
import org.trixel.mesh.Htm;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.tile.Tilings;
import org.trixel.model.time.TimeRange;
import org.trixel.node.maintenance.split.HotTiles.HotTile;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.NodeLoadReport;
import org.trixel.protocol.v1.TileLoadReport;
import org.trixel.synthetic.SkewedArchive;
import org.trixel.synthetic.SyntheticProduct;

/**
 * A model of {@code trixel bench skew} on any number of nodes. The splitter's real decisions work on a sample of the real
 * archive's cells. Disks and jobs are sums: every cell has the same size, and every driving cell takes the same time.
 */
final class SkewModel {
    private static final double SAMPLED_SCALE = 0.01;
    private static final int BYTES_A_CELL = 5;
    private static final double SECONDS_A_CELL = 200e-9;
    private static final double FIXED_SECONDS_A_JOB = 0.3;
    private static final int PATCH_MICRODEGREES = 3_000_000;
    private static final int VOTERS_A_SITE = 5;
    private static final int JOBS = 6;
    private static final int JOB_BY_RADIUS = 3;

    /** The fullest and the busiest node, as multiples of the median one, in the archive's days. */
    record Outcome(double fullest, double busiest, int rounds, int leaves) {}

    private record Point(CellSample.Cell cell, Trixel finest, List<Integer> jobs) {}

    private final double cellsAPoint;
    private final Map<Tile, List<Point>> leaves = new TreeMap<>();
    private final Map<Tile, int[]> pointsByJob = new HashMap<>();
    private final Map<Member, Long> otherBytes = new HashMap<>();
    private final Set<Tile> indivisible = new HashSet<>();
    private final List<Member> spared;
    private TileMap map;
    private IntToDoubleFunction secondsACell = _ -> SECONDS_A_CELL;

    /** @param otherBytesANode of other years, give or take 3% */
    SkewModel(int nodesASite, double scale, int seed, long otherBytesANode) {
        map = TileMap.of(new Federation(
                IntStream.range(0, 3 * nodesASite)
                        .mapToObj(node -> new Member("node" + node, "site" + node / nodesASite, "host", 1, 2))
                        .toList(),
                Tiling.DEFAULT));
        spared = map.federation().sites().stream()
                .flatMap(site -> map.federation().membersAt(site).stream().limit(nodesASite < 20 ? 0 : VOTERS_A_SITE))
                .toList();
        cellsAPoint = scale / SAMPLED_SCALE;
        SplittableRandom random = new SplittableRandom(seed);
        members().forEach(node -> otherBytes.put(node, Math.round(otherBytesANode * random.nextDouble(0.97, 1.03))));
        SkewedArchive archive = new SkewedArchive(seed, SAMPLED_SCALE);
        for (SyntheticProduct swath :
                List.of(archive.imager(), archive.sounder(), archive.ice(), archive.storm(), archive.radar())) {
            add(archive, swath, (int) (PATCH_MICRODEGREES / Math.sqrt(scale)));
        }
    }

    /** As on warm nodes, which remember nearest partners, so that the one job by radius outweighs the rest. */
    SkewModel withMeasuredCosts() {
        secondsACell = job -> job == JOB_BY_RADIUS ? SECONDS_A_CELL : SECONDS_A_CELL / 10;
        return this;
    }

    private void add(SkewedArchive archive, SyntheticProduct swath, int patchSide) {
        Halo sampled = swath.dataset().halo();
        Halo halo = new Halo((long) (sampled.millimetres() / Math.sqrt(cellsAPoint)), sampled.millis());
        for (var file : swath.files(swath.times())) {
            var cells = file.positions(0, file.rows());
            for (int index = 0; index < cells.times().length; index++) {
                int latitude = cells.latitudes()[index];
                int longitude = cells.longitudes()[index];
                long time = cells.times()[index];
                int south = Math.min(latitude, 90_000_000 - patchSide);
                Box patch = new Box(south, south + patchSide, longitude, longitude + patchSide);
                Point point = new Point(
                        new CellSample.Cell(latitude, longitude, time, halo, patch, new TimeRange(time, time + 1)),
                        Htm.trixelOf(latitude, longitude, TileSplit.FINEST_LEVEL),
                        jobsDrivenBy(archive, swath, time));
                leaves.computeIfAbsent(Tiling.DEFAULT.baseOf(placeOf(point)), _ -> new ArrayList<>())
                        .add(point);
            }
        }
    }

    /** One job for each storm and a second for the last, one for the Arctic in its days, and one for the globe. */
    private static List<Integer> jobsDrivenBy(SkewedArchive archive, SyntheticProduct swath, long time) {
        int storm = (int) Math.min(
                (time - archive.times().start()) / archive.daysOfStorm(0).length(), 2);
        if (swath.equals(archive.storm())) {
            return storm == 2 ? List.of(2, 3) : List.of(storm);
        }
        if (swath.equals(archive.ice()) && storm == 2) {
            return List.of(4);
        }
        return swath.equals(archive.imager()) ? List.of(5) : List.of();
    }

    private static Tile placeOf(Point point) {
        return new Tile(point.finest(), point.cell().times());
    }

    /** Splits until no round finds more to do. */
    Outcome settle(SplitSettings settings) {
        int rounds = 0;
        while (settings.isOn() && round(settings)) {
            rounds++;
        }
        Map<Member, NodeLoadReport> nodes = survey().nodes();
        List<Long> bytes = new ArrayList<>();
        nodes.forEach((node, report) -> bytes.add(report.getBytes() - otherBytes.getOrDefault(node, 0L)));
        List<Double> loads =
                nodes.values().stream().map(NodeLoadReport::getLoad).toList();
        return new Outcome(overMedian(bytes), overMedian(loads), rounds, leaves.size());
    }

    /**
     * One run of every job at one site, after some rounds of lending.
     *
     * @param lent the share of the work that nodes did for leaves that they do not hold
     * @param fetched the share that they did for slices that they had never been given before
     */
    record Lending(double busiest, double lent, double fetched, int slices) {}

    /** The first has no loans. Between two, counted work decays as in 30 s. */
    List<Lending> lend(int rounds, Duration floor) {
        String site = "site0";
        Map<Member, Map<Tile, Double>> remembered = new LinkedHashMap<>();
        map.federation().membersAt(site).forEach(node -> remembered.put(node, new HashMap<>()));
        Map<Tile, List<Loan>> loans = Map.of();
        List<Lending> runs = new ArrayList<>();
        while (runs.size() < rounds) {
            Map<Member, Map<Tile, Double>> scans = new HashMap<>();
            for (int job = 0; job < JOBS; job++) {
                run(job, site, loans, scans);
            }
            runs.add(describe(scans, remembered, loans));
            Map<Member, NodeLoadReport> reports = new LinkedHashMap<>();
            remembered.forEach((node, work) -> {
                work.replaceAll((_, seconds) -> seconds * Math.pow(0.5, 0.25));
                scans.getOrDefault(node, Map.of()).forEach((tile, seconds) -> work.merge(tile, seconds, Double::sum));
                reports.put(
                        node,
                        NodeLoadReport.newBuilder()
                                .setWork(sum(work.values()))
                                .addAllLendable(TileLoadReporter.busiestOf(work))
                                .build());
            });
            loans = LoanPlanner.plan(reports, map, spared, floor);
        }
        return runs;
    }

    private Lending describe(
            Map<Member, Map<Tile, Double>> scans,
            Map<Member, Map<Tile, Double>> remembered,
            Map<Tile, List<Loan>> loans) {
        List<Double> loads = new ArrayList<>();
        double lent = 0;
        double fetched = 0;
        for (var node : remembered.entrySet()) {
            Map<Tile, Double> its = scans.getOrDefault(node.getKey(), Map.of());
            loads.add(sum(its.values()));
            for (var scan : its.entrySet()) {
                if (!map.holds(node.getKey(), map.around(scan.getKey()))) {
                    lent += scan.getValue();
                    boolean isCached = node.getValue().keySet().stream().anyMatch(old -> old.contains(scan.getKey()));
                    fetched += isCached ? 0 : scan.getValue();
                }
            }
        }
        return new Lending(
                overMedian(loads),
                lent / sum(loads),
                fetched / sum(loads),
                loans.values().stream().mapToInt(List::size).sum());
    }

    private static double sum(Collection<Double> figures) {
        return figures.stream().mapToDouble(Double::doubleValue).sum();
    }

    private static double overMedian(Collection<? extends Number> figures) {
        return figures.stream().mapToDouble(Number::doubleValue).max().orElseThrow()
                / Quantiles.median().compute(figures);
    }

    private boolean round(SplitSettings settings) {
        LoadSurvey survey = survey();
        List<HotTile> found = HotTiles.find(survey, settings, _ -> 1).stream()
                .filter(hot -> !indivisible.contains(hot.tileLoad().tile()))
                .limit(SplitProposer.MAX_AT_ONCE)
                .toList();
        List<ChildPlacement.Plan> plans = new ArrayList<>();
        for (HotTile hot : found) {
            Tile tile = hot.tileLoad().tile();
            SplitPolicy.best(forecasts(tile), hot.childBytes())
                    .ifPresentOrElse(
                            best -> plans.add(new ChildPlacement.Plan(hot.tileLoad(), best)),
                            () -> indivisible.add(tile));
        }
        ChildPlacement.place(plans, map, survey, _ -> 1, spared).forEach(this::apply);
        return !found.isEmpty();
    }

    private List<SplitForecast> forecasts(Tile tile) {
        List<Point> points = requireNonNull(leaves.get(tile));
        int count = Math.min(points.size(), 1024);
        List<CellSample.Cell> cells = IntStream.range(0, count)
                .mapToObj(index -> points.get(index * points.size() / count).cell())
                .toList();
        CellSample sample = new CellSample(tile, bytesOf(points), 1, cells);
        return SplitShape.possibleFor(tile, new Tilings(Tiling.DEFAULT)).stream()
                .map(sample::forecast)
                .toList();
    }

    private void apply(TileSplit split) {
        map = map.withSplits(List.of(split.switched()), List.of());
        List<Point> points = requireNonNull(leaves.remove(split.tile()));
        for (Tile child : split.children()) {
            leaves.put(
                    child,
                    points.stream()
                            .filter(point -> child.contains(placeOf(point)))
                            .toList());
        }
    }

    private LoadSurvey survey() {
        Map<Member, Map<Tile, Double>> scans = new HashMap<>();
        double seconds = 0;
        for (String site : map.federation().sites()) {
            seconds = IntStream.range(0, JOBS)
                    .mapToDouble(job -> run(job, site, Map.of(), scans))
                    .sum();
        }
        double runsRemembered = ScanLoadTracker.HALF_LIFE.toSeconds() / Math.log(2) / seconds;
        Map<Member, List<TileLoadReport>> held = new HashMap<>();
        leaves.forEach((tile, points) -> map.holders(tile)
                .forEach(node -> held.computeIfAbsent(node, _ -> new ArrayList<>())
                        .add(TileLoadReport.newBuilder()
                                .setTile(ModelWire.encode(tile))
                                .setBytes(bytesOf(points))
                                .setLoad(runsRemembered
                                        * scans.getOrDefault(node, Map.of()).getOrDefault(tile, 0.0))
                                .build())));
        Map<Member, NodeLoadReport> reports = new LinkedHashMap<>();
        members().forEach(node -> reports.put(node, report(node, held.getOrDefault(node, List.of()))));
        return new LoadSurvey(reports);
    }

    private NodeLoadReport report(Member node, List<TileLoadReport> tiles) {
        long[] unsplit = tiles.stream()
                .filter(tile -> map.lineage(ModelWire.decode(tile.getTile())).isEmpty())
                .mapToLong(TileLoadReport::getBytes)
                .sorted()
                .toArray();
        NodeLoadReport.Builder report = NodeLoadReport.newBuilder()
                .setBytes(otherBytes.getOrDefault(node, 0L)
                        + tiles.stream().mapToLong(TileLoadReport::getBytes).sum())
                .setLoad(tiles.stream().mapToDouble(TileLoadReport::getLoad).sum())
                .setMedianBytes(unsplit.length == 0 ? 0 : unsplit[unsplit.length / 2]);
        Stream.of(
                        Comparator.comparingLong(TileLoadReport::getBytes),
                        Comparator.comparingDouble(TileLoadReport::getLoad))
                .flatMap(order -> tiles.stream().sorted(order.reversed()).limit(8))
                .distinct()
                .forEach(report::addHottest);
        for (TileLoadReport tile : tiles) {
            long bucket = Tiling.DEFAULT
                    .baseOf(ModelWire.decode(tile.getTile()))
                    .period()
                    .start();
            report.putBucketBytes(bucket, report.getBucketBytesOrDefault(bucket, 0) + tile.getBytes());
        }
        return report.build();
    }

    /** Deals a job's tiles to a site's holders as a merger does, and returns the seconds that it takes. */
    private double run(int job, String site, Map<Tile, List<Loan>> loans, Map<Member, Map<Tile, Double>> scans) {
        Multiset<Member> dealt = HashMultiset.create();
        Map<Member, Double> busy = new HashMap<>();
        for (Tile tile : leaves.keySet()) {
            double seconds = secondsACell.applyAsDouble(job)
                    * cellsAPoint
                    * pointsByJob.computeIfAbsent(tile, this::countByJob)[job];
            if (seconds > 0 && loans.containsKey(tile)) {
                loans.get(tile).forEach(loan -> runSlice(job, tile, loan, scans));
            } else if (seconds > 0) {
                List<Member> twins = map.holders(tile).stream()
                        .filter(node -> node.site().equals(site))
                        .toList();
                Member favourite = twins.get(Hashing.consistentHash(tile.hashCode() * 0x9E3779B97F4A7C15L, 2));
                Member chosen = Collections.min(
                        twins,
                        Comparator.<Member, Boolean>comparing(spared::contains)
                                .thenComparingInt(dealt::count)
                                .thenComparing(node -> !node.equals(favourite)));
                dealt.add(chosen);
                busy.merge(chosen, seconds, Double::sum);
                scans.computeIfAbsent(chosen, _ -> new HashMap<>()).merge(tile, seconds, Double::sum);
            }
        }
        return FIXED_SECONDS_A_JOB + busy.values().stream().reduce(0.0, Math::max);
    }

    private void runSlice(int job, Tile leaf, Loan loan, Map<Member, Map<Tile, Double>> scans) {
        long points = requireNonNull(leaves.get(leaf)).stream()
                .filter(point -> point.jobs().contains(job)
                        && loan.slice().period().contains(point.cell().times()))
                .count();
        if (points > 0) {
            scans.computeIfAbsent(loan.nodes().get(job % loan.nodes().size()), _ -> new HashMap<>())
                    .merge(loan.slice(), secondsACell.applyAsDouble(job) * cellsAPoint * points, Double::sum);
        }
    }

    private int[] countByJob(Tile tile) {
        int[] counts = new int[JOBS];
        requireNonNull(leaves.get(tile)).forEach(point -> point.jobs().forEach(job -> counts[job]++));
        return counts;
    }

    private long bytesOf(List<Point> points) {
        return Math.round(BYTES_A_CELL * cellsAPoint * points.size());
    }

    private List<Member> members() {
        return map.federation().members();
    }
}
