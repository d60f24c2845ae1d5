package org.trixel.piece.cut;

import static com.google.common.base.Preconditions.checkState;

import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.error.TrixelException;

/**
 * Hands the {@link RowStrip}s of one layer to several encoding threads. Sources are not thread-safe, so the strips are
 * read in order and one at a time, under a lock; only their use is parallel.
 */
final class StripReader {
    private record Read(RowStrip strip, LayerValues values) {}

    private final CellSource source;
    private final int unit;
    private final int layer;
    private final int columns;
    private final Iterator<RowStrip> strips;
    private volatile boolean hasEnded;

    StripReader(CellSource source, int unit, int layer, int columns, List<RowStrip> strips) {
        this.columns = columns;
        this.source = source;
        this.unit = unit;
        this.layer = layer;
        this.strips = strips.iterator();
    }

    /** Uses those strips that no other thread takes first. If one thread fails, the others take no more. */
    void forEach(BiConsumer<RowStrip, LayerValues> use) {
        try {
            for (Read read = next(null); read != null; read = next(read)) {
                use.accept(read.strip(), read.values());
            }
        } finally {
            hasEnded = true;
        }
    }

    private synchronized @Nullable Read next(@Nullable Read used) {
        if (used != null) {
            source.recycle(used.values());
        }
        if (hasEnded || !strips.hasNext()) {
            return null;
        }
        RowStrip strip = strips.next();
        try {
            return new Read(strip, read(strip.rows()));
        } catch (RuntimeException | Error e) {
            // Before the lock is let go, since a source that has failed may be in any state.
            hasEnded = true;
            throw e;
        }
    }

    private LayerValues read(SourceBand rows) {
        if (Thread.interrupted()) {
            throw TrixelException.interrupted();
        }
        LayerValues values = source.read(unit, layer, rows.firstRow(), rows.rowCount());
        checkState(
                values.length() == (long) rows.rowCount() * columns,
                "%s gave the wrong number of values",
                source.name());
        return values;
    }
}
