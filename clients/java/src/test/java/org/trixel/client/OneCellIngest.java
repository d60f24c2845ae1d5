package org.trixel.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.v1.DatasetDescription;
import org.trixel.protocol.v1.DatasetList;
import org.trixel.testing.fixtures.ArraySource;

/** An ingest of a single cell into the dataset {@code track}, at a node whose answers the test gives. */
final class OneCellIngest {
    static final Schema SCHEMA = schemaIn("K");

    private OneCellIngest() {}

    static Schema schemaIn(String units) {
        return new Schema(
                new Geometry.Swath(),
                Schema.Timing.INSTANTS,
                Calendar.STANDARD,
                List.of(new Variable("v", units, List.of())));
    }

    static IngestReport run(Function<Object, Object> answers, Duration timeout) {
        return run(1, answers, timeout);
    }

    static IngestReport run(int files, Function<Object, Object> answers, Duration timeout) {
        Dialer dialer = (_, _) -> new ScriptedChannel(answers);
        try (TrixelClient client = new TrixelClient(List.of("node:1"), dialer, timeout)) {
            return run(files, client);
        }
    }

    static IngestReport run(int files, TrixelClient client) {
        return run(files, 1, client);
    }

    static CellSource file(int cells) {
        return ArraySource.ofPoints(
                SCHEMA,
                List.of(new IngestUnit.Granule("g")),
                new CellPositions(new int[cells], new int[cells], new long[cells]),
                List.of(List.of(new LayerValues.Doubles(new double[cells], Packing.NONE))));
    }

    static IngestReport run(int files, int cells, TrixelClient client) {
        CellSource file = file(cells);
        return client.ingest("track", Collections.nCopies(files, _ -> file), ProgressListener.NONE);
    }

    /** The node's answer when it is asked to describe the dataset. */
    static DatasetList describe(Dataset dataset) {
        return DatasetList.newBuilder()
                .addDatasets(DatasetDescription.newBuilder().setDataset(DatasetWire.encode(dataset)))
                .build();
    }
}
