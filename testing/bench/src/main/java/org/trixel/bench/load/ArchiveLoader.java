package org.trixel.bench.load;

import com.google.common.base.Stopwatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.trixel.bench.setup.CpuClock;
import org.trixel.bench.setup.DriverPart;
import org.trixel.client.DatasetInfo;
import org.trixel.client.IngestReport;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.synthetic.SyntheticProduct;

/**
 * Loads synthetic datasets into a federation by the ordinary ingest path, and reports the speed.
 */
public final class ArchiveLoader {
    /** What an ingest's batches may need. */
    private static final long HEAP_AN_INGEST = 800L << 20;

    private final DriverPart part;
    private long daysDealt;

    /**
     * @param cpuSeconds of this process, making the data included
     * @param bytes of one copy of the whole dataset, halos included
     * @param bytesPerCell of the whole dataset
     */
    public record Report(
            String dataset,
            long cells,
            double seconds,
            double cpuSeconds,
            double cellsPerSecondPerClientCore,
            long bytes,
            double bytesPerCell) {}

    public ArchiveLoader(DriverPart part) {
        this.part = part;
    }

    /** Creates the dataset if need be, and ingests this part's days one by one. Safe to repeat, and beside other parts. */
    public Report load(SyntheticProduct product, TrixelClient client) {
        List<List<CellSource>> ingests = new ArrayList<>();
        for (TimeRange day : daysOf(product)) {
            if (part.has(daysDealt++)) {
                ingests.add(product.files(day));
            }
        }
        return load(product, ingests, client);
    }

    /** Likewise, but this part has consecutive days, and they are one ingest with a file for each. */
    public Report loadAtomically(SyntheticProduct product, TrixelClient client) {
        List<CellSource> files = part.runOf(daysOf(product)).stream()
                .flatMap(day -> product.files(day).stream())
                .toList();
        return load(product, files.isEmpty() ? List.of() : List.of(files), client);
    }

    private static List<TimeRange> daysOf(SyntheticProduct product) {
        return LongStream.iterate(
                        product.times().start(), day -> day < product.times().end(), day -> day + Calendar.DAY_MILLIS)
                .mapToObj(day -> new TimeRange(day, day + Calendar.DAY_MILLIS))
                .toList();
    }

    private static Report load(SyntheticProduct product, List<List<CellSource>> ingests, TrixelClient client) {
        create(product, client);
        Stopwatch watch = Stopwatch.createStarted();
        CpuClock cpu = new CpuClock();
        LongAdder cells = new LongAdder();
        try (TaskGroup taskGroup = new TaskGroup(Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_AN_INGEST, 1, 8))) {
            ingests.forEach(files -> taskGroup.start(
                    () -> cells.add(ingest(product, files, client).cells())));
            taskGroup.awaitAll();
        }
        double seconds = watch.elapsed().toNanos() / 1e9;
        double cpuSeconds = cpu.seconds();
        DatasetInfo stored = client.dataset(product.name());
        return new Report(
                product.name(),
                cells.sum(),
                seconds,
                cpuSeconds,
                cells.sum() / Math.max(cpuSeconds, 0.01),
                stored.bytes(),
                (double) stored.bytes() / Math.max(stored.cells(), 1));
    }

    public static IngestReport ingest(SyntheticProduct product, List<CellSource> files, TrixelClient client) {
        List<Function<Dataset, CellSource>> openers = files.stream()
                .<Function<Dataset, CellSource>>map(file -> _ -> file)
                .toList();
        return client.ingest(product.name(), openers, ProgressListener.NONE);
    }

    /** Refuses to go on unless the federation seems to hold the product, so that a slip is not taken for a bug. */
    public static void checkLoaded(SyntheticProduct product, TrixelClient client) {
        DatasetInfo stored = client.dataset(product.name());
        checkAlike(product, stored);
        long wanted = product.files(product.times()).stream()
                .mapToLong(file -> file.units().size())
                .sum();
        if (stored.units() < wanted) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'%s' has %d of its %d steps or granules. Load all parts first, with the same options.",
                    product.name(),
                    stored.units(),
                    wanted);
        }
    }

    private static void create(SyntheticProduct product, TrixelClient client) {
        try {
            client.createDataset(product.dataset());
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.DATASET_EXISTS) {
                throw e;
            }
            checkAlike(product, client.dataset(product.name()));
        }
    }

    private static void checkAlike(SyntheticProduct product, DatasetInfo stored) {
        if (!stored.dataset().equals(product.dataset())) {
            throw new TrixelException(
                    ErrorCode.SCHEMA_MISMATCH,
                    "'%s' was loaded with another resolution or halo. Give the same options, or another --seed.",
                    product.name());
        }
    }
}
