package org.trixel.storage.cut;

import java.util.List;
import java.util.function.Consumer;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.Unit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tiling;

/** Cuts the files of one ingest into batches of pieces. */
public final class Cutter {
    public Cutter(Dataset dataset, Tiling tiling, long budgetBytes, Consumer<Batch> sink) {}

    public void add(CellSource source) {
        throw new UnsupportedOperationException();
    }

    public void finish() {
        throw new UnsupportedOperationException();
    }

    public List<Unit> units() {
        throw new UnsupportedOperationException();
    }

    public long cells() {
        throw new UnsupportedOperationException();
    }

    public long dropped() {
        throw new UnsupportedOperationException();
    }
}
