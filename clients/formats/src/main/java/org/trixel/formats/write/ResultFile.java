package org.trixel.formats.write;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultDimension;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultSink;
import org.trixel.model.result.ResultTable;

/**
 * The {@link ResultSink} that saves a job's result as NetCDF, Zarr or CSV. The client hands it blocks as they arrive
 * from the coordinator, and it writes a result of any size in bounded memory.
 *
 * <p>The file appears atomically when {@link #finish} returns. Until then, and after {@link #close} without it, any
 * earlier file at the path stays as it was. Not thread-safe.
 */
public final class ResultFile implements ResultSink, AutoCloseable {
    private static final long MAX_EARLY_BYTES = 256 << 20;

    private final Path path;
    private final ResultFormat format;
    private final StagingFolder staging;
    private final long earlyBytes;
    private @Nullable ResultAssembly assembly;

    private ResultFile(Path path, ResultFormat format, StagingFolder staging, long earlyBytes) {
        this.earlyBytes = earlyBytes;
        this.path = path;
        this.format = format;
        this.staging = staging;
    }

    /** The path's ending chooses the format. A path that cannot be written is refused now, before any work is done. */
    public static ResultFile create(Path path) {
        return create(path, Math.min(MAX_EARLY_BYTES, Runtime.getRuntime().maxMemory() / 4));
    }

    /** @param earlyBytes the memory for blocks that cannot be written yet */
    static ResultFile create(Path path, long earlyBytes) {
        ResultFormat format = ResultFormat.of(path);
        return new ResultFile(path, format, StagingFolder.beside(path, format), earlyBytes);
    }

    @Override
    public void begin(ResultLayout layout) {
        checkState(assembly == null, "The result has already begun");
        if (format == ResultFormat.ZARR) {
            // A result by trixel is opened only at its end, which is too late to refuse it.
            ZarrWriter.checkNames(layout);
        }
        attempt(() -> assembly = assemblyFor(layout));
    }

    private ResultAssembly assemblyFor(ResultLayout layout) throws IOException {
        Path output = staging.output();
        if (layout.axes().stream().anyMatch(ResultAxis.Sparse.class::isInstance)) {
            return new SparseAssembly(
                    layout, staging.scratch(), dimensions -> format.open(output, new ResultTable(layout, dimensions)));
        }
        ResultTable table = new ResultTable(
                layout, layout.axes().stream().map(ResultDimension::of).toList());
        EarlyBlocks early = new EarlyBlocks(staging.scratch(), earlyBytes);
        return switch (format) {
            case NETCDF -> new InPlaceAssembly(table, output);
            case ZARR -> new SlabAssembly(table, early, output);
            case CSV -> new DenseAssembly(table, early, format.open(output, table));
        };
    }

    @Override
    public void accept(ResultBlock block) {
        attempt(() -> begun().add(block));
    }

    @Override
    public void finish() {
        attempt(() -> {
            begun().finish();
            staging.publish();
        });
    }

    @Override
    public void close() {
        attempt(() -> {
            try (staging;
                    ResultAssembly _ = assembly) {
                assembly = null;
            }
        });
    }

    private ResultAssembly begun() {
        checkState(assembly != null, "The result has not begun, or is closed");
        return assembly;
    }

    private void attempt(Work work) {
        try {
            work.run();
        } catch (IOException | UncheckedIOException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw TrixelException.interrupted();
            }
            throw new TrixelException(
                            ErrorCode.IO_FAILURE,
                            "Could not write '%s': %s. Check that its disk has room, and fetch the result again.",
                            path,
                            e.getMessage())
                    .causedBy(e);
        }
    }

    private interface Work {
        void run() throws IOException;
    }
}
