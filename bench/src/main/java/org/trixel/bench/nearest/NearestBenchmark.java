package org.trixel.bench.nearest;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.compute.TileInput;
import org.trixel.compute.match.Matcher;
import org.trixel.compute.match.Matchers;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.mesh.Distance;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.storage.cut.Cutter;
import org.trixel.storage.piece.Patch;
import org.trixel.storage.piece.Piece;
import org.trixel.storage.piece.PieceBytes;
import org.trixel.storage.piece.PointPatch;

/** Trixel's side of {@code bench/nearest/compare.py}: joins two swaths tile by tile, as a node does, on one thread. */
public final class NearestBenchmark {
    private static final String JOB = """
            from: drivers
            time: [1970-01-01, 1970-01-05]
            join: {partners: {match: nearest, km: %s, within: 4d}}
            compute: {found: sum(partners.index)}
            """;

    private final Dataset drivers = new Dataset("drivers", PointFile.SCHEMA, Halo.NONE, Map.of());
    private final Dataset partners;
    private final Job job;
    private final Map<Tile, List<byte[]>> driverPieces;
    private final Map<Tile, List<byte[]>> partnerPieces;
    private final int[] found;

    private NearestBenchmark(Path folder, String kilometres) throws IOException {
        Halo halo = new Halo(Distance.ofKilometres(Double.parseDouble(kilometres)), 0);
        partners = new Dataset("partners", PointFile.SCHEMA, halo, Map.of());
        job = Job.bind(
                JobSpec.parse(JOB.formatted(kilometres)),
                "",
                name -> Optional.of(name.equals("drivers") ? drivers : partners));
        PointFile driving = PointFile.read(folder.resolve("drivers"));
        driverPieces = cut(drivers, driving);
        partnerPieces = cut(partners, PointFile.read(folder.resolve("partners")));
        found = new int[driving.rows()];
    }

    /** Takes a folder, a radius in km and a number of runs. Prints each run's CPU seconds, and writes the partners found. */
    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        NearestBenchmark benchmark = new NearestBenchmark(folder, arguments[1]);
        List<Double> seconds = new ArrayList<>();
        for (int run = Integer.parseInt(arguments[2]); run > 0; run--) {
            long start = cpuNanos();
            benchmark.driverPieces.keySet().forEach(benchmark::join);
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

    private void join(Tile tile) {
        List<Patch> driving =
                open(drivers, driverPieces.get(tile)).filter(Patch::isOwned).toList();
        List<Patch> near =
                open(partners, partnerPieces.getOrDefault(tile, List.of())).toList();
        TileInput input = new TileInput(tile, driving, Map.of("partners", near), Map.of());
        Matcher matcher = Matchers.of(job, job.joins().getFirst(), input);
        int[] cells = IntStream.range(0, Patch.MAX_CELLS).toArray();
        double[][] values = new double[1][Patch.MAX_CELLS];
        for (Patch patch : driving) {
            matcher.partnersOf(patch).gather(0, cells, patch.cellCount(), values);
            for (int cell = 0; cell < patch.cellCount(); cell++) {
                found[(int) ((PointPatch) patch).indexInFile(cell)] =
                        Double.isNaN(values[0][cell]) ? -1 : (int) values[0][cell];
            }
        }
    }

    private static Stream<Patch> open(Dataset dataset, List<byte[]> pieces) {
        return pieces.stream().flatMap(bytes -> Piece.open(PieceBytes.of(bytes)).patches(dataset, _ -> true).stream());
    }

    private static Map<Tile, List<byte[]>> cut(Dataset dataset, CellSource source) {
        Map<Tile, List<byte[]>> pieces = new TreeMap<>();
        Cutter cutter = new Cutter(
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
