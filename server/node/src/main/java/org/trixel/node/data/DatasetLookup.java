package org.trixel.node.data;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.limits.DatasetCheck;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.node.auth.Permissions;
import org.trixel.node.auth.Principal;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.DatasetDescription;
import org.trixel.protocol.v1.DatasetList;
import org.trixel.protocol.v1.DatasetProto;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.JobRecord;

/**
 * Looks up datasets in this node's replica of the catalog, which may lag behind the leader. Before it reports a dataset
 * as unknown it catches up, so a dataset that was just created through another node is always found. It also serves the
 * clients' {@code DescribeDatasets} call. Thread-safe.
 */
public final class DatasetLookup {
    /** The limit on the datasets in one reply. A single larger dataset gets a reply to itself. */
    private static final long MAX_PAGE_BYTES = 4 << 20;

    /** Each description takes look-ups on disk, and objects that replies cannot share. */
    private static final int MAX_PAGE_DATASETS = 200;

    private static final int MAX_NAMES_SUGGESTED = 50;

    private final Catalog catalog;
    private final DatasetCoverage coverage;
    private final Permissions permissions;

    /** All replies in flight share one message for a dataset, since that message may take megabytes. */
    private final LoadingCache<Dataset, DatasetProto> messages = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .weakValues()
            .build(DatasetWire::encode);

    public DatasetLookup(Catalog catalog) {
        this.catalog = catalog;
        coverage = new DatasetCoverage(catalog);
        permissions = new Permissions(catalog);
    }

    /**
     * Returns empty only after catching up with the catalog. A dataset that is found may be stale: its halo may have
     * changed, or it may have been dropped.
     */
    public Optional<Dataset> find(String name, Duration timeout) {
        return catalog.view().dataset(name).or(() -> {
            catalog.sync(timeout);
            return catalog.view().dataset(name);
        });
    }

    /** Finds a dropped dataset too, for as long as a job may read it. */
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

    /**
     * Describes one dataset, or a page of all of them. The answer reflects everything that was acknowledged before this
     * call, unless the request allows a stale one.
     */
    public DatasetList.Builder describe(Principal caller, DescribeRequest request, Supplier<LostBatches> losses) {
        String nameOrEmpty = request.getDataset();
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (nameOrEmpty.isEmpty() || !catalog.hasCaughtUp() || !(request.getMayBeStale() || catalog.syncByQuorum())) {
            catalog.sync(timeout);
        }
        long snapshot =
                request.getSnapshot().isEmpty() ? catalog.view().version() : readable(request.getSnapshot(), timeout);
        DatasetList.Builder page = DatasetList.newBuilder().setSnapshot(snapshot);
        if (request.getNamedVersion() > 0) {
            page.setVersionName(catalog.view().snapshotId(request.getNamedVersion()));
        }
        if (!nameOrEmpty.isEmpty()) {
            Dataset dataset = require(nameOrEmpty, timeout);
            permissions.afterCatchingUpIfRefused(() -> permissions.checkDelivery(caller, dataset.id()));
            checkExisted(dataset, snapshot, request);
            return page.addDatasets(describe(caller, dataset, snapshot, request, losses));
        }
        List<Dataset> all = catalog.view().datasets();
        all.stream()
                .filter(dataset -> !permissions.mayRead(caller, dataset.id()))
                .forEach(dataset -> page.putUnreadable(
                        dataset.name(),
                        permissions.rightsTo(caller, dataset.id()).getOwner()));
        long bytes = 0;
        for (Dataset dataset : all) {
            if (!page.containsUnreadable(dataset.name())
                    && dataset.name().compareTo(request.getAfter()) > 0
                    && existed(dataset, snapshot, request)) {
                bytes += DatasetCheck.heapBytes(dataset);
                if (page.getDatasetsCount() >= (bytes > MAX_PAGE_BYTES ? 1 : MAX_PAGE_DATASETS)) {
                    return page.setHasMore(true);
                }
                DatasetDescription description = describe(caller, dataset, snapshot, request, losses);
                bytes += description.getRights().getSerializedSize()
                        + description.getCoverage().getSerializedSize();
                page.addDatasets(description);
            }
        }
        return page;
    }

    /** Refuses a snapshot that a job would be refused. */
    private long readable(String name, Duration timeout) {
        long snapshot = catalog.resolveSnapshot(name, timeout);
        catalog.retention().check(jobAt(snapshot).build());
        return snapshot;
    }

    /** As for a job, the name must have stood for this very dataset at a snapshot that was asked for. */
    private void checkExisted(Dataset dataset, long snapshot, DescribeRequest request) {
        if (!request.getSnapshot().isEmpty()) {
            catalog.retention()
                    .check(jobAt(snapshot).addDatasets(dataset.id().toString()).build());
        }
    }

    private boolean existed(Dataset dataset, long snapshot, DescribeRequest request) {
        try {
            checkExisted(dataset, snapshot, request);
            return true;
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.EXPIRED_SNAPSHOT && e.code() != ErrorCode.UNKNOWN_DATASET) {
                throw e;
            }
            // The snapshot itself may just have expired.
            catalog.retention().check(jobAt(snapshot).build());
            return false;
        }
    }

    private static JobRecord.Builder jobAt(long snapshot) {
        return JobRecord.newBuilder().setId(JobId.random().text()).setSnapshot(snapshot);
    }

    private DatasetDescription describe(
            Principal caller, Dataset dataset, long snapshot, DescribeRequest request, Supplier<LostBatches> losses) {
        TrixelException.throwIfInterrupted();
        CatalogView.Summary summary = catalog.view().summary(dataset.name());
        DatasetDescription.Builder description = DatasetDescription.newBuilder()
                .setDataset(messages.get(dataset))
                .setRights(permissions.rightsTo(caller, dataset.id()))
                .setUnits(summary.units())
                .setCells(summary.cells())
                .setBytes(summary.bytes());
        summary.times().ifPresent(times -> description.setTimes(ModelWire.encode(times)));
        if (request.hasOriginsFrom() && !request.getDataset().isEmpty()) {
            description.setOrigins(coverage.origins(request.getOriginsFrom(), dataset, snapshot, losses.get()));
        } else if (!request.getMayBeStale() && request.getNamedVersion() == 0) {
            coverage.addTo(description, dataset, snapshot, request);
        }
        return description.build();
    }
}
