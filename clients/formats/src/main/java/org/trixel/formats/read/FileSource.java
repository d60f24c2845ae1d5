package org.trixel.formats.read;

import static com.google.common.base.Preconditions.checkState;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.cf.CfFile;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.Positions;
import org.trixel.model.cells.Unit;
import org.trixel.model.cells.Values;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;

/** An open file. */
record FileSource(Guard guard, ArrayFile arrays, CfFile cells) implements CellSource {

    static FileSource open(Path path, ReadOptions options, List<String> variables, long cacheBytes) {
        var guard = new Guard(path);
        return guard.run(() -> {
            ArrayFile arrays = Formats.open(path, options);
            try {
                var cache = new ChunkCache(cacheBytes);
                return new FileSource(
                        guard, arrays, new CfFile(arrays, baseName(path), options.hints(), variables, cache));
            } catch (Throwable e) {
                arrays.close();
                throw e;
            }
        });
    }

    @Override
    public String name() {
        return guard.file().toString();
    }

    @Override
    public Schema schema() {
        return cells.schema();
    }

    @Override
    public List<Unit> units() {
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
    public Values read(int unit, int layer, int firstRow, int rowCount) {
        Objects.checkIndex(unit, units().size());
        Objects.checkFromIndexSize(firstRow, rowCount, rows());
        return guard.run(() -> cells.read(unit, layer, firstRow, rowCount));
    }

    @Override
    public void recycle(Values values) {
        cells.recycle(values);
    }

    @Override
    public int chunkRows(int layer) {
        return cells.chunkRows(layer);
    }

    @Override
    public Positions positions(int firstRow, int rowCount) {
        checkState(!(schema().geometry() instanceof RectilinearGrid), "A rectilinear grid's positions are its axes");
        Objects.checkFromIndexSize(firstRow, rowCount, rows());
        return guard.run(() -> cells.positions(firstRow, rowCount));
    }

    @Override
    public void close() {
        guard.run(() -> {
            arrays.close();
            return this;
        });
    }

    private static String baseName(Path path) {
        return String.valueOf(path.toAbsolutePath().normalize().getFileName());
    }
}
