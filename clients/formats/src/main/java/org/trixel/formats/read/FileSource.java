package org.trixel.formats.read;

import static com.google.common.base.Preconditions.checkState;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.cf.CfFile;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;

/**
 * The {@link CellSource} that {@link FileReaders} returns. It joins a file's raw arrays with their interpretation as
 * cells ({@link CfFile}), and runs every read through the {@link ReadErrorTranslator}. Not thread-safe.
 */
record FileSource(ReadErrorTranslator errors, FileEdition edition, ArrayFile arrays, CfFile cells)
        implements CellSource {

    static FileSource open(Path path, ReadOptions options, List<String> variables, long cacheBytes) {
        var errors = new ReadErrorTranslator(path);
        return errors.run(() -> {
            FileEdition edition = FileEdition.of(path);
            ArrayFile arrays = FormatDetector.open(path, options);
            try {
                var cache = new ChunkCache(cacheBytes);
                var cells = new CfFile(
                        arrays, baseName(path), options.hints(), options.packing(), options.pathsOf(variables), cache);
                edition.checkStillThere();
                return new FileSource(errors, edition, arrays, cells);
            } catch (Throwable e) {
                arrays.close();
                throw e;
            }
        });
    }

    @Override
    public String name() {
        return errors.file().toString();
    }

    @Override
    public Schema schema() {
        return cells.schema();
    }

    @Override
    public List<IngestUnit> units() {
        return cells.units();
    }

    @Override
    public Experiment experiment() {
        return cells.experiment();
    }

    @Override
    public int rows() {
        return cells.rows();
    }

    @Override
    public int columns() {
        return cells.columns();
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        Objects.checkIndex(unit, units().size());
        Objects.checkFromIndexSize(firstRow, rowCount, rows());
        return readUnchanged(() -> cells.read(unit, layer, firstRow, rowCount));
    }

    @Override
    public void recycle(LayerValues values) {
        cells.recycle(values);
    }

    @Override
    public int chunkRows(int layer) {
        return cells.chunkRows(layer);
    }

    @Override
    public CellPositions positions(int firstRow, int rowCount) {
        checkState(!(schema().geometry() instanceof RectilinearGrid), "A rectilinear grid's positions are its axes");
        Objects.checkFromIndexSize(firstRow, rowCount, rows());
        return readUnchanged(() -> cells.positions(firstRow, rowCount));
    }

    @Override
    public void close() {
        errors.run(() -> {
            arrays.close();
            return this;
        });
    }

    private <T> T readUnchanged(ReadErrorTranslator.Reading<T> reading) {
        return errors.run(() -> {
            T read = reading.run();
            edition.checkNotRewritten();
            return read;
        });
    }

    private static String baseName(Path path) {
        return String.valueOf(path.toAbsolutePath().normalize().getFileName());
    }
}
