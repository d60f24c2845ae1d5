package org.trixel.formats.read;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * Not a test: prints how fast one thread reads each file given, a step at a time, as ingest does. {@code
 * src/test/fixtures/large_files.py} writes files to try.
 */
final class ReadSpeed {
    /** Processor time is steadier than the clock on a busy machine. */
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private ReadSpeed() {}

    static void main(String[] files) {
        for (String file : files) {
            long start = THREADS.getCurrentThreadCpuTime();
            try (CellSource source = FileReaders.open(Path.of(file), Map.of(), List.of())) {
                long opened = THREADS.getCurrentThreadCpuTime();
                long values = readAll(source);
                double seconds = (THREADS.getCurrentThreadCpuTime() - opened) / 1e9;
                System.out.printf(
                        "%s: opened in %d ms; %.0f million values a second%n",
                        file, (opened - start) / 1_000_000, values / seconds / 1e6);
            }
        }
    }

    private static long readAll(CellSource source) {
        if (!(source.schema().geometry() instanceof RectilinearGrid)) {
            source.positions(0, source.rows());
        }
        long values = 0;
        for (int unit = 0; unit < source.units().size(); unit++) {
            for (int layer = 0; layer < source.schema().layerCount(); layer++) {
                values += source.read(unit, layer, 0, source.rows()).length();
            }
        }
        return values;
    }
}
