package org.trixel.bench.nearest;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.trixel.compute.match.swath.JoinMap;
import org.trixel.compute.match.swath.NearestMaps;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.job.join.Join;
import org.trixel.mesh.Distance;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;
import org.trixel.piece.cut.PieceCutter;

/**
 * Trixel's side of {@code testing/bench/nearest/compare.py}: joins two swaths tile by tile, as a node does, on one
 * thread.
 */
public final class NearestBenchmark {
    private static final String JOB = """
            from: drivers
            time: [1970-01-01, 1970-01-05]
            join: {partners: {match: nearest, km: %s, within: %ds}}
            compute: {found: sum(partners.index)}
            """;

    private final Dataset drivers = new Dataset("drivers", PointFile.SCHEMA, Halo.NONE, Map.of());
    private final Dataset partners;
    private final String kilometres;
    private final Map<Tile, List<byte[]>> driverPieces;
    private final Map<Tile, List<byte[]>> partnerPieces;
    private final int[] found;
    private final PointBuffer points = new PointBuffer();

    private NearestBenchmark(Path folder, String kilometres) throws IOException {
        Halo halo = new Halo(Distance.ofKilometres(Double.parseDouble(kilometres)), 0);
        partners = new Dataset("partners", PointFile.SCHEMA, halo, Map.of());
        this.kilometres = kilometres;
        PointFile driving = PointFile.read(folder.resolve("drivers"));
        driverPieces = cut(drivers, driving);
        partnerPieces = cut(partners, PointFile.read(folder.resolve("partners")));
        found = new int[driving.rows()];
    }

    /**
     * Takes a folder, a radius in km and a number of runs. Prints each run's CPU seconds, and writes the partners
     * found.
     */
    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        NearestBenchmark benchmark = new NearestBenchmark(folder, arguments[1]);
        List<Double> seconds = new ArrayList<>();
        for (int run = Integer.parseInt(arguments[2]); run > 0; run--) {
            long start = cpuNanos();
            Job job = benchmark.jobOf(run);
            benchmark.driverPieces.keySet().forEach(tile -> benchmark.join(job, tile));
            seconds.add((cpuNanos() - start) / 1e9);
        }
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * benchmark.found.length);
        bytes.asIntBuffer().put(benchmark.found);
        Files.write(folder.resolve("found"), bytes.array());
        System.out.println(seconds);
    }

    /** Of the whole process, so that the collector and the compiler count too. */
    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** Every partner is eligible, but each run has a join of its own, so that it finds no join map kept. */
    private Job jobOf(int run) {
        return Job.bind(
                JobSpec.parse(JOB.formatted(kilometres, 86_400 + run)),
                "",
                name -> Optional.of(name.equals("drivers") ? drivers : partners));
    }

    private void join(Job job, Tile tile) {
        List<Patch> all =
                open(partners, partnerPieces.getOrDefault(tile, List.of())).toList();
        Join join = job.joins().getFirst();
        NearestMaps maps = new NearestMaps(join, join.reach().millimetres(), all);
        Map<PointPatch, double[]> decoded = new HashMap<>();
        open(drivers, requireNonNull(driverPieces.get(tile)))
                .filter(Patch::isOwned)
                .forEach(patch -> {
                    PointPatch driver = (PointPatch) patch;
                    driver.locate(points);
                    List<PointPatch> near = requireNonNull(maps.patches().of(driver), "Too many patches are near");
                    JoinMap map = requireNonNull(maps.mapOf(driver, points, near), "Partners lie in too many patches");
                    double[][] pages = new double[1 + map.patchCount()][];
                    pages[0] = new double[] {-1};
                    for (int page = 1; page < pages.length; page++) {
                        pages[page] = decoded.computeIfAbsent(near.get(map.patch(page)), NearestBenchmark::decode);
                    }
                    for (int cell = 0, run = 0; cell < driver.cellCount(); cell++) {
                        run += (int) (map.starts()[cell / Long.SIZE] >>> cell) & 1;
                        int link = map.partners()[run];
                        found[(int) driver.indexInFile(cell)] =
                                (int) pages[link / Patch.MAX_CELLS][link % Patch.MAX_CELLS];
                    }
                });
    }

    private static double[] decode(PointPatch patch) {
        double[] values = new double[patch.cellCount()];
        patch.layer(0).decode(0, values);
        return values;
    }

    private static Stream<Patch> open(Dataset dataset, List<byte[]> pieces) {
        return pieces.stream().flatMap(bytes -> Piece.open(PieceBytes.of(bytes)).patches(dataset, _ -> true).stream());
    }

    private static Map<Tile, List<byte[]>> cut(Dataset dataset, CellSource source) {
        Map<Tile, List<byte[]>> pieces = new TreeMap<>();
        PieceCutter cutter = new PieceCutter(
                dataset,
                Tiling.DEFAULT,
                256 << 20,
                batch -> batch.pieces()
                        .forEach((tile, bytes) -> pieces.computeIfAbsent(tile, _ -> new ArrayList<>())
                                .add(bytes)));
        cutter.add(source);
        cutter.finish();
        return pieces;
    }
}
