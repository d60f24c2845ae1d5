package org.trixel.model.cells;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The input of an ingest: the cells of one file, with everything particular to its format resolved. The readers of file
 * formats implement it, and the code that cuts cells into pieces or streams them to a node reads it.
 *
 * <p>The cells of each unit form {@code rows} by {@code columns}: in the order of {@link RectilinearGrid} for such a
 * grid, and otherwise in the file's row-major order (a track has one column). Any band of rows can be read, so that a
 * file of any size fits in bounded memory.
 *
 * <p>Not thread-safe. Reads throw {@link TrixelException} if the file turns out to be corrupt.
 */
public interface CellSource extends AutoCloseable {
    /** For messages. */
    String name();

    Schema schema();

    /** The steps of a grid, in the file's order, or the one granule of a swath. */
    List<IngestUnit> units();

    /** The cells of its file's steps that are not among the units, since they stand for no time and hold nothing. */
    default long cellsLeftOut() {
        return 0;
    }

    /** The model experiment that all its steps come from. */
    default Experiment experiment() {
        return Experiment.UNKNOWN;
    }

    /** What its file says of itself. Without that, its units replace any. */
    default Optional<FileDescription> description() {
        return Optional.empty();
    }

    /** Of a swath: whether its file counts longitudes from -180 or from 0 degrees, if they show that. */
    default OptionalInt firstLongitude() {
        return OptionalInt.empty();
    }

    int rows();

    int columns();

    /** Row by row. {@code unit} is an index into {@link #units}. */
    LayerValues read(int unit, int layer, int firstRow, int rowCount);

    /** Gives back the values of a {@link #read} that are no longer used, so that a later read may overwrite them. */
    default void recycle(LayerValues values) {}

    /** The fewest rows that are worth a {@link #read}, given that those around them may have to be decoded too. */
    default int chunkRows(int layer) {
        return rows();
    }

    /** Row by row. Only for curvilinear grids and swaths. */
    CellPositions positions(int firstRow, int rowCount);

    /**
     * Gives another text whenever its file has changed, even after this source is closed. An ingest that opens a file
     * once for each part so knows that all parts are of one edition.
     */
    default Supplier<String> presentEdition() {
        return () -> "";
    }

    static TrixelException changed(String name) {
        return new TrixelException(
                ErrorCode.BAD_FILE,
                "Cannot read %s: it was changed while it was read. Leave it alone, and try again.",
                name);
    }

    @Override
    void close();
}
