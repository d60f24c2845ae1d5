package org.trixel.node.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.PieceCutter;
import org.trixel.testing.fixtures.ArraySource;

/** A sound piece of four cells, from the real writer, for tests that do not care what is in it. */
public final class SamplePiece {
    private SamplePiece() {}

    public static Dataset dataset() {
        int[] axis = {1_000_000, 2_000_000};
        Schema schema = new Schema(
                new RectilinearGrid(axis, axis),
                Schema.Timing.INSTANTS,
                Calendar.STANDARD,
                List.of(new Variable("rate", "", List.of())));
        return new Dataset("rain", schema, Halo.NONE, Map.of());
    }

    public static byte[] bytes() {
        return batch().pieces().firstEntry().getValue();
    }

    public static Batch batch() {
        Dataset dataset = dataset();
        LayerValues values = new LayerValues.Floats(new float[] {0, 5, Float.NaN, 7}, Packing.NONE);
        List<Batch> batches = new ArrayList<>();
        PieceCutter cutter = new PieceCutter(dataset, Tiling.DEFAULT, 1 << 20, batches::add);
        cutter.add(ArraySource.ofGrid(dataset.schema(), List.of(IngestUnit.Step.at(1000)), List.of(List.of(values))));
        cutter.finish();
        return batches.getFirst();
    }
}
