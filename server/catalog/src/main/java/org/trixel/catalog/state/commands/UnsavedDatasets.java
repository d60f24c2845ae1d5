package org.trixel.catalog.state.commands;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.trixel.catalog.state.tables.BulkIngestTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DropTable;
import org.trixel.catalog.state.tables.JobTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.Command;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;

/**
 * The datasets that first saves have created, and not yet filled. One is discarded when its save fails; or if nobody is left
 * to say so, once its job is cancelled or has expired. That takes no version, since no version has anything of it.
 */
record UnsavedDatasets(StateTransition transition, DatasetCommands datasets) {
    void add(DatasetId id) {
        if (areListed(transition)) {
            transition.pendingWrites().put(keyOf(id), id.toString().getBytes(UTF_8));
        }
    }

    static void forget(StateTransition transition, DatasetId id) {
        if (areListed(transition)) {
            transition.pendingWrites().remove(keyOf(id));
        }
    }

    long discard(DatasetId id) {
        if (transition.store().get(keyOf(id)).isPresent() && !BulkIngestTable.isInstallingInto(transition.head(), id)) {
            Dataset dataset = datasets.current(id);
            String job = datasets.stored(id.name()).getRequest();
            // Another attempt of the same job may create it again.
            transition
                    .pendingWrites()
                    .remove(CatalogTable.CREATE_IDS.key.and(id.name()).and(job));
            var _ = datasets.remove(
                    dataset,
                    Command.Drop.newBuilder().setRequest(job).setPurge(true).build(),
                    DropTable.firstVersionOf(transition.store(), dataset));
        }
        return transition.head().getVersion();
    }

    /** An entry may change only one dataset. */
    void discardOneAbandoned() {
        if (areListed(transition)) {
            List<DatasetId> ids = new ArrayList<>();
            StoreKey table = CatalogTable.UNSAVED_DATASETS.key;
            transition.store().scan(table, table.end(), (_, id) -> ids.add(DatasetId.parse(new String(id, UTF_8))));
            ids.stream().filter(this::isAbandoned).findFirst().ifPresent(this::discard);
        }
    }

    private boolean isAbandoned(DatasetId id) {
        String job = datasets.stored(id.name()).getRequest();
        return !JobId.isValid(job)
                || JobTable.named(transition.store(), new JobId(job)).isEmpty()
                || transition
                        .store()
                        .get(CatalogTable.CANCELLED_JOBS.key.and(new JobId(job)))
                        .isPresent();
    }

    private static boolean areListed(StateTransition transition) {
        return Feature.ATOMIC_SAVES.isIn(transition.head().getFormat());
    }

    private static StoreKey keyOf(DatasetId id) {
        return CatalogTable.UNSAVED_DATASETS.key.and(id);
    }
}
