import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;
import org.trixel.compute.*;
import org.trixel.compute.task.TileInput;
import org.trixel.job.*;
import org.trixel.mesh.*;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.*;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.tile.*;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.*;
import org.trixel.piece.cut.*;

/**
 * Joins of two tile sizes by the real scanner, in one thread, from pieces in memory. An argument is DRIVER,PARTNER,DAYS,MATCH, or
 * SERIES,SERIES... for a mean map alone under each tiling. Every road must give the bits of base tiles.
 */
public class Mixed {
    static final Tiling BASE = Tiling.DEFAULT;
    static final int PAGE = 16 << 10, ROUNDS = Integer.getInteger("rounds", 5);

    /** CUT scans by the finer size, and cuts the longer as it reads. STORED keeps those cuts. WHOLE scans the driver's tiles, and cuts nothing. LONG gathers a finer driver into its partner's tiles. */
    enum Road { TODAY, CUT, STORED, WHOLE, LONG }

    record Page(Object node, byte[] piece, int number) {}

    final Road road;
    final Series driver, partner;
    final Tiling scanned;
    final Job job;
    final TimeRange times;
    final boolean byBounds;
    final Map<byte[], Piece> opened = new IdentityHashMap<>();
    final Map<Tile, List<byte[]>> kept = new HashMap<>();
    final Map<Trixel, List<Trixel>> near = new HashMap<>();
    final Map<Integer, Set<Page>> moved = Map.of(5, new HashSet<>(), 60, new HashSet<>());
    boolean counts;
    Tile now;

    Mixed(Road road, Series driver, Series partner, int days, String match) {
        this.road = road; this.driver = driver; this.partner = partner;
        scanned = road == Road.LONG ? partner.tiling() : partner == null || road == Road.WHOLE || driver.tiling().bucketMillis() <= partner.tiling().bucketMillis() ? driver.tiling() : partner.tiling();
        times = new TimeRange(Series.START, Series.START + days * Series.DAY);
        byBounds = match.contains("bounds");
        String d = driver.dataset().name(), p = partner == null ? "" : partner.dataset().name();
        String text = "from: %s\ntime: [%s, %s]\ngroup: {degrees: 2}\n".formatted(d, Calendar.STANDARD.format(times.start()), Calendar.STANDARD.format(times.end()))
                + (partner == null ? "compute: {v: mean(%s.v)}".formatted(d) : "join: {%s: {match: %s}}\ncompute: {v: mean(%s.v - %s.v)}".formatted(p, match.replace(";", ", ").replace("=", ": "), d, p));
        job = Job.bind(JobSpec.parse(text), "", name -> Optional.of(name.equals(d) ? driver.dataset() : partner.dataset()));
    }

    /** As the tile map's hash. A piece lies on this node of a site and the next, and a scan runs at the first. */
    static int node(Tile tile, int nodes) {
        return Math.floorMod(com.google.common.hash.Hashing.murmur3_32_fixed().hashLong(tile.period().start()).asInt() + tile.trixel().id(), 4096) % nodes;
    }

    Piece open(byte[] bytes, Tile home) {
        if (!counts) return opened.computeIfAbsent(bytes, _ -> Piece.open(PieceBytes.of(bytes)));
        return Piece.open(new PieceBytes() {
            public int length() { return bytes.length; }
            public void read(int offset, int length, byte[] into) {
                System.arraycopy(bytes, offset, into, 0, length);
                moved.forEach((nodes, pages) -> {
                    if (Math.floorMod(node(now, nodes) - node(home, nodes), nodes) > 1)
                        for (int page = offset / PAGE; page * PAGE < offset + length; page++) pages.add(new Page(node(now, nodes), bytes, page));
                });
            }
        });
    }

    Stream<Patch> patches(Series of, Tile home, Predicate<IngestUnit> units, UnaryOperator<Piece> cut) {
        return of.pieces().getOrDefault(home, List.of()).stream().flatMap(bytes -> cut.apply(open(bytes, home)).patches(of.dataset(), _ -> true, units).stream());
    }

    List<Tile> tilesIn(Tile large) {
        List<Trixel> trixels = Trixel.all(scanned.level()).stream().filter(large.trixel()::contains).toList();
        return trixels.stream().flatMap(trixel -> scanned.bucketsOver(large.period().intersection(times)).stream().map(bucket -> new Tile(trixel, bucket))).toList();
    }

    Stream<Patch> read(Series of, Tile tile) {
        Dataset dataset = of.dataset();
        boolean isTimeless = dataset.schema().isTimeless(), isPartner = of == partner;
        Halo reach = byBounds || !isPartner || Boolean.getBoolean("shortReach") ? Halo.NONE : dataset.halo();
        TimeRange reached = tile.period().intersection(times).widenedBy(reach.millis());
        Predicate<IngestUnit> units = unit -> isTimeless || !isPartner || !(unit instanceof IngestUnit.Step step)
                || (byBounds ? step.bounds().overlaps(reached) : reached.contains(step.time()));
        boolean hasSecondCopy = isPartner && byBounds && of.pieces().containsKey(Tile.timeless(of.tiling().baseOf(tile).trixel()));
        if (of.tiling().level() > tile.trixel().level() || !isTimeless && of.tiling().bucketMillis() < scanned.bucketMillis()) {
            // From each smaller tile in reach, what that owns.
            List<Trixel> sources = near.computeIfAbsent(tile.trixel(), trixel -> Trixel.all(of.tiling().level()).stream()
                    .filter(other -> trixel.contains(other) || HaloSupplements.areNeighbours(dataset, other, trixel, reach)).toList());
            List<TimeRange> periods = isTimeless ? List.of(TimeRange.ALWAYS) : of.tiling().bucketsOver(reached);
            long millimetres = HaloSupplements.millimetres(dataset, reach);
            return sources.stream().filter(source -> isPartner || tile.trixel().contains(source)).flatMap(trixel -> periods.stream().flatMap(period -> patches(of, new Tile(trixel, period), units, piece -> piece)))
                    .filter(patch -> patch.isOwned() && TrixelCover.mayBeWithin(tile.trixel(), patch.extent(), millimetres));
        }
        Tile home = isTimeless || hasSecondCopy ? Tile.timeless(of.tiling().baseOf(tile).trixel()) : of.tiling().baseOf(tile);
        if (home.isTimeless() || home.equals(tile)) return patches(of, home, units, piece -> piece);
        return switch (road) {
            case CUT -> patches(of, home, units, piece -> PieceSplitter.lazilyTo(tile, piece, dataset, dataset.halo(), of.tiling()));
            case WHOLE -> {
                long millimetres = HaloSupplements.millimetres(dataset, reach);
                yield patches(of, home, units, piece -> piece).filter(patch -> TrixelCover.mayBeWithin(tile.trixel(), patch.extent(), millimetres));
            }
            default -> {
                if (!kept.containsKey(tile)) for (byte[] bytes : of.pieces().getOrDefault(home, List.of())) {
                    for (List<Tile> left = tilesIn(home); !left.isEmpty(); ) {
                        var cuts = PieceSplitter.toFirstThatFit(left, Piece.open(PieceBytes.of(bytes)), dataset, dataset.halo(), of.tiling());
                        cuts.forEach((target, cut) -> kept.computeIfAbsent(target, _ -> new ArrayList<>()).add(cut));
                        left = left.subList(cuts.size(), left.size());
                    }
                }
                yield patches(new Series(dataset, scanned, kept), tile, units, piece -> piece);
            }
        };
    }

    /** A hash of the answer's bits and counts. */
    long run() {
        List<Tile> tiles = driver.pieces().keySet().stream().filter(tile -> !tile.isTimeless() && tile.period().overlaps(times)).flatMap(tile -> road == Road.LONG ? Stream.of(scanned.baseOf(tile)) : tilesIn(tile).stream()).distinct()
                .sorted(Comparator.comparing(Tile::trixel).thenComparing(Comparator.naturalOrder())).toList();
        long hash = 0;
        for (var chunk : job.chunks(scanned)) {
            var merge = new ChunkMerge(job, chunk);
            var scan = new ChunkScan(job, chunk, merge.quantileQuery(), true);
            for (Tile tile : tiles) {
                List<Patch> driving = read(driver, now = tile).filter(Patch::isOwned).toList();
                if (driving.isEmpty()) continue;
                scan.add(new TileInput(tile, driving, partner == null ? Map.of() : Map.of(partner.dataset().name(), read(partner, tile).toList()), Map.of()));
            }
            merge.add(scan.drain());
            merge.nextPass();
            long finite = 0;
            for (var block : merge.finish(job.groupsPerChunk())) for (double value : block.get().values()[0]) {
                hash = hash * 1_000_003 + Double.doubleToLongBits(value);
                finite += Double.isFinite(value) ? 1 : 0;
            }
            if (finite < 5000) throw new AssertionError("Only " + finite + " groups have a value");
            hash = hash * 31 + Objects.hash(merge.cellsScanned(), merge.unmatched());
        }
        return hash;
    }

    double timed(long wanted) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        if (run() != wanted) throw new AssertionError(road + " gave other bits");
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / 1e6;
    }

    static Series base(String spec) { return Series.load(spec.split(":")[0] + ":2x4"); }

    public static void main(String[] cases) {
        for (String each : cases) {
            String[] words = each.split(",");
            boolean isJoin = !words[2].contains(":");
            Map<String, Mixed> rivals = new LinkedHashMap<>();
            if (isJoin) {
                Series driver = Series.load(words[0]), partner = Series.load(words[1]);
                int days = Integer.parseInt(words[2]);
                rivals.put("TODAY", new Mixed(Road.TODAY, words[0].endsWith("2x4") ? driver : base(words[0]), words[1].endsWith("2x4") ? partner : base(words[1]), days, words[3]));
                for (Road road : List.of(Road.CUT, Road.STORED, Road.WHOLE, Road.LONG))
                    if ((road != Road.LONG || partner.tiling().bucketMillis() > driver.tiling().bucketMillis()) && System.getProperty("roads", road.name()).contains(road.name())) rivals.put(road.name(), new Mixed(road, driver, partner, days, words[3]));
            } else for (String spec : words) rivals.put(spec, new Mixed(Road.TODAY, Series.load(spec), null, 16384, ""));
            long wanted = rivals.values().iterator().next().run();
            Map<String, double[][]> millis = new HashMap<>();
            for (int round = -1; round < ROUNDS; round++) for (var rival : rivals.entrySet()) {
                Mixed mixed = rival.getValue();
                mixed.opened.clear(); mixed.kept.clear();
                double[][] its = millis.computeIfAbsent(rival.getKey(), _ -> new double[2][ROUNDS]);
                for (int turn = 0; turn < 2; turn++) its[turn][Math.max(0, round)] = mixed.timed(wanted);
            }
            System.out.println(each);
            rivals.forEach((name, mixed) -> {
                mixed.counts = true;
                mixed.timed(wanted);
                double[][] its = millis.get(name);
                Arrays.stream(its).forEach(Arrays::sort);
                double[] megabytes = Stream.of(5, 60).mapToDouble(nodes -> mixed.moved.get(nodes).stream().mapToLong(page -> Math.min(PAGE, page.piece.length - page.number * PAGE)).sum() / 1e6).toArray();
                System.out.printf("  %-10s first %.0f (%.0f-%.0f) ms, repeat %.0f (%.0f-%.0f); pages %.1f MB on 5 nodes, %.1f on 60; cuts kept %.1f MB%n", name,
                        its[0][ROUNDS / 2], its[0][0], its[0][ROUNDS - 1], its[1][ROUNDS / 2], its[1][0], its[1][ROUNDS - 1], megabytes[0], megabytes[1],
                        mixed.kept.values().stream().flatMap(List::stream).mapToLong(piece -> piece.length).sum() / 1e6);
            });
        }
    }
}
