package org.trixel.bench.load;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.CellOwners;
import org.trixel.piece.cut.PieceCutter;
import org.trixel.piece.verify.PieceVerifier;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.SyntheticArchive;
import org.trixel.synthetic.SyntheticProduct;

/**
 * Measures the processor time that a coordinator spends on verifying the pieces that it has cut, against that of checking
 * only their checksums and bounds. It uses one day of each synthetic dataset.
 */
public final class VerifyBenchmark {
    private static final int RUNS = 15;

    private VerifyBenchmark() {}

    static void main() {
        SyntheticArchive archive = new SyntheticArchive(new ArchiveSpec(1, 0.1, 1, 1, 10, 0), "");
        List.of(
                        archive.rain(),
                        archive.dense(),
                        archive.cloud(),
                        archive.temperature(),
                        archive.imager(),
                        archive.sounder())
                .forEach(product -> measure(product, archive));
    }

    private static void measure(SyntheticProduct product, SyntheticArchive archive) {
        Dataset dataset = product.dataset();
        List<Map<Tile, byte[]>> batches = new ArrayList<>();
        PieceCutter cutter =
                new PieceCutter(dataset, Tiling.DEFAULT, 160 << 20, batch -> batches.add(Map.copyOf(batch.pieces())));
        product.files(archive.times()).forEach(cutter::add);
        cutter.finish();
        List<byte[]> pieces =
                batches.stream().flatMap(batch -> batch.values().stream()).toList();
        double megabytes = pieces.stream().mapToLong(piece -> piece.length).sum() / 1e6;

        CellOwners owners = new CellOwners(Tiling.DEFAULT.level(), 20 << 20);
        Runnable verify = () -> batches.forEach(batch -> {
            PieceVerifier verifier = new PieceVerifier(dataset, dataset.halo(), Tiling.DEFAULT, owners);
            batch.forEach((tile, piece) -> verifier.verify(tile, PieceBytes.of(piece)));
        });
        System.out.printf(
                "%-12s %6.1f MB  first run %5.0f ms  then %5.2f ms/MB  (a copy, checksums and bounds: %5.2f)%n",
                product.name(),
                megabytes,
                cpuNanos(verify) / 1e6,
                medianMillis(verify) / megabytes,
                medianMillis(() -> pieces.forEach(piece -> Piece.verify(piece.clone()))) / megabytes);
    }

    private static double medianMillis(Runnable work) {
        return LongStream.generate(() -> cpuNanos(work)).limit(RUNS).sorted().toArray()[RUNS / 2] / 1e6;
    }

    private static long cpuNanos(Runnable work) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }
}
