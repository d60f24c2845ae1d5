package org.trixel.node.data;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.catalog.Catalog;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.MadeBy;
import org.trixel.protocol.v1.SaveProto;

/** Lists the saves that made a dataset, and works out which of them are stale. Each instance serves one request. */
final class SaveHistory {
    private record Present(long units, long newestVersion) {}

    private final Catalog catalog;
    private final long version;

    /** The saves of a series often share a read, such as that of a climatology's thirty years. */
    private final Map<SaveProto.Read, Present> present = new HashMap<>();

    SaveHistory(Catalog catalog) {
        this.catalog = catalog;
        version = catalog.view().version();
    }

    /** Leaves out the saves after a snapshot. */
    List<MadeBy> of(Dataset dataset, long snapshot) {
        return catalog.saves().liveSaves(dataset.id(), snapshot).stream()
                .map(record -> describe(record.getSave()))
                .toList();
    }

    private MadeBy describe(SaveProto save) {
        MadeBy.Builder madeBy = MadeBy.newBuilder()
                .setJob(save.getText())
                .setSnapshot(save.getSnapshot())
                .setIsStale(save.getReadsList().stream().anyMatch(read -> hasChanged(read, save.getSnapshot())));
        return (save.hasTime() ? madeBy.setTime(save.getTime()) : madeBy).build();
    }

    private boolean hasChanged(SaveProto.Read read, long since) {
        DatasetId id = DatasetId.parse(read.getDataset());
        Optional<Dataset> input =
                catalog.view().dataset(id.name()).filter(named -> named.id().equals(id));
        if (input.isEmpty() || catalog.saves().hasDeleteAfter(since, id, ModelWire.decode(read.getTimes()))) {
            return true;
        }
        Present now = present.computeIfAbsent(read, _ -> {
            UnitsRead units = UnitsRead.of(catalog.view(), input.get(), read, version);
            return new Present(units.keys().length, units.newestVersion());
        });
        return now.units() != read.getUnits() || now.newestVersion() > since;
    }
}
