package org.trixel.node.data;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.limits.DatasetCheck;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.DatasetDescription;
import org.trixel.protocol.v1.DatasetList;
import org.trixel.protocol.v1.DatasetProto;
import org.trixel.protocol.v1.DescribeRequest;

/** Looks up datasets in a catalog view that may be behind. */
public final class DatasetLookup {
    /** Of the datasets in one reply, unless it has just one. */
    private static final long MAX_PAGE_BYTES = 4 << 20;

    /** Each takes look-ups on disk, and objects that replies cannot share. */
    private static final int MAX_PAGE_DATASETS = 200;

    private static final int MAX_NAMES_SUGGESTED = 50;

    private final Catalog catalog;

    /** All the replies in hand share one message for a dataset, since that may have megabytes. */
    private final LoadingCache<Dataset, DatasetProto> messages = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .weakValues()
            .build(DatasetWire::encode);

    public DatasetLookup(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Says "none" only after catching up. Its halo may be out of date, and it may have been dropped. */
    public Optional<Dataset> find(String name, Duration timeout) {
        return catalog.view().dataset(name).or(() -> {
            catalog.sync(timeout);
            return catalog.view().dataset(name);
        });
    }

    /** A dropped dataset too, for as long as a job may read it. */
    public Dataset requireById(DatasetId id, Duration timeout) {
        return catalog.view()
                .datasetById(id)
                .or(() -> {
                    catalog.sync(timeout);
                    return catalog.view().datasetById(id);
                })
                .orElseThrow(() ->
                        new TrixelException(ErrorCode.UNKNOWN_DATASET, "Dataset '%s' has been dropped.", id.name()));
    }

    public Dataset require(String name, Duration timeout) {
        return find(name, timeout).orElseThrow(() -> {
            List<Dataset> all = catalog.view().datasets();
            String names = all.stream()
                    .limit(MAX_NAMES_SUGGESTED)
                    .map(Dataset::name)
                    .collect(Collectors.joining(", ", "", all.size() > MAX_NAMES_SUGGESTED ? " and more" : ""));
            return new TrixelException(
                    ErrorCode.UNKNOWN_DATASET,
                    "There is no dataset '%s'. Create it with 'trixel dataset create'. %s",
                    name,
                    names.isEmpty() ? "The federation has none yet." : "The federation has: " + names + ".");
        });
    }

    /** As of now, with all that was acknowledged before this call, unless the request allows a stale answer. */
    public DatasetList.Builder describe(DescribeRequest request) {
        String nameOrEmpty = request.getDataset();
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (!request.getMayBeStale() || !catalog.isReady()) {
            catalog.sync(timeout);
        }
        DatasetList.Builder page = DatasetList.newBuilder();
        if (!nameOrEmpty.isEmpty()) {
            return page.addDatasets(describe(require(nameOrEmpty, timeout)));
        }
        long bytes = 0;
        for (Dataset dataset : catalog.view().datasets()) {
            if (dataset.name().compareTo(request.getAfter()) > 0) {
                bytes += DatasetCheck.heapBytes(dataset);
                if (page.getDatasetsCount() >= (bytes > MAX_PAGE_BYTES ? 1 : MAX_PAGE_DATASETS)) {
                    return page.setHasMore(true);
                }
                page.addDatasets(describe(dataset));
            }
        }
        return page;
    }

    private DatasetDescription describe(Dataset dataset) {
        TrixelException.throwIfInterrupted();
        CatalogView.Summary summary = catalog.view().summary(dataset.name());
        DatasetDescription.Builder description = DatasetDescription.newBuilder()
                .setDataset(messages.get(dataset))
                .setUnits(summary.units())
                .setCells(summary.cells())
                .setBytes(summary.bytes());
        summary.times().ifPresent(times -> description.setTimes(ModelWire.encode(times)));
        return description.build();
    }
}
