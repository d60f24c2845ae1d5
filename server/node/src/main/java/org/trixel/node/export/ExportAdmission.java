package org.trixel.node.export;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.trixel.catalog.Catalog;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;
import org.trixel.node.auth.Permissions;
import org.trixel.node.auth.Principal;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RequestChecks;
import org.trixel.protocol.WindowWire;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ExportList;
import org.trixel.protocol.v1.ExportListRequest;
import org.trixel.protocol.v1.ExportWindow;
import org.trixel.protocol.v1.JobRecord;

/** Begins and resumes exports: fixes and keeps their snapshots, and checks rights and limits. Thread-safe. */
final class ExportAdmission {

    /** An export is recorded as a job with this text, so that its snapshot is kept in the same way. */
    private static final String RECORD_TEXT = "export";

    private static final int MAX_EXPORTS_REMEMBERED = 1024;

    /**
     * One request's part of an export.
     *
     * @param checkRights is to be run before each reply
     */
    record Export(ExportPlan plan, String user, Duration timeout, Runnable checkRights) {}

    private final PeerNetwork network;
    private final Catalog catalog;
    private final DatasetLookup datasets;
    private final Permissions permissions;
    private final long maxBytesOfReader;
    private final Cache<String, Stopwatch> sinceRenewal =
            CacheBuilder.newBuilder().maximumSize(MAX_EXPORTS_REMEMBERED).build();

    /** @param maxBytesOfReader the limit for a user who may not write the dataset */
    ExportAdmission(PeerNetwork network, Catalog catalog, DatasetLookup datasets, long maxBytesOfReader) {
        this.network = network;
        this.catalog = catalog;
        this.datasets = datasets;
        this.maxBytesOfReader = maxBytesOfReader;
        permissions = new Permissions(catalog);
    }

    static void check(ExportListRequest request) {
        check(request.getId(), request.getWindow(), request.getTimeoutMillis());
        RequestChecks.checkName("dataset", request.getDataset());
        RequestChecks.checkName("snapshot", request.getSnapshot());
    }

    static void check(String id, ExportWindow window, long timeoutMillis) {
        RequestChecks.checkId("id", id);
        RequestChecks.checkTimeout(timeoutMillis);
        var _ = WindowWire.decode(window);
    }

    /** Or resumes it, if the catalog has its id. */
    Export begin(Principal caller, ExportListRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        JobRecord record =
                catalog.view().job(new JobId(request.getId())).orElseGet(() -> confirm(caller, request, timeout));
        Export export = admit(caller, record, request.getWindow(), timeout);
        if (!export.plan().dataset().name().equals(request.getDataset())) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Another export has the id %s. Draw a new id for each.", request.getId());
        }
        return export;
    }

    Export resume(Principal caller, JobId id, ExportWindow window, Duration timeout) {
        return admit(caller, recordOf(id, timeout), window, timeout);
    }

    private JobRecord confirm(Principal caller, ExportListRequest request, Duration timeout) {
        catalog.requireFormat(Feature.EXPORTS, "An export", timeout);
        // The name may have passed to a new dataset, or a right may have been granted, through another node.
        catalog.sync(timeout);
        Dataset dataset = datasets.require(request.getDataset(), timeout);
        permissions.checkRead(caller, dataset.id());
        catalog.saves().checkNotUnsaved(dataset.id());
        OptionalLong snapshot = request.getSnapshot().isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(catalog.resolveSnapshot(request.getSnapshot(), timeout));
        JobRecord record = JobRecord.newBuilder()
                .setId(request.getId())
                .setText(RECORD_TEXT)
                .setHome(network.self().name())
                .setUser(caller.user())
                .setHasFormat7(Feature.NEWER_PARTIALS.isIn(catalog.view().format()))
                .addDatasets(dataset.id().toString())
                .build();
        return catalog.confirm(record, snapshot, timeout);
    }

    private Export admit(Principal caller, JobRecord record, ExportWindow window, Duration timeout) {
        if (!record.getText().equals(RECORD_TEXT)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A job has the id %s. Draw a new id for each export.", record.getId());
        }
        Runnable checkRights = () -> permissions.checkDelivery(caller, record);
        permissions.afterCatchingUpIfRefused(checkRights);
        Dataset dataset = datasets.requireById(DatasetId.parse(record.getDatasets(0)), timeout);
        renewIfDue(record, timeout);
        ExportPlan plan = new ExportPlan(catalog.view(), dataset, record.getSnapshot(), WindowWire.decode(window));
        return new Export(plan, caller.user(), timeout, checkRights);
    }

    /** For all layers of the cells in its window. */
    void checkSize(Principal caller, ExportPlan plan) {
        if (isLarge(plan)) {
            refuseReader(caller, plan.dataset(), "export", "Narrow its --time or --region.");
        }
    }

    void checkSize(Principal caller, Dataset dataset, long values) {
        if (values > maxBytesOfReader / Double.BYTES) {
            refuseReader(caller, dataset, "selected cells", "Select fewer, or reduce them on the nodes.");
        }
    }

    private void refuseReader(Principal caller, Dataset dataset, String what, String remedy) {
        if (!mayWrite(caller, dataset)) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The %s would take over %,d bytes, which is the limit for a user who may not write dataset '%s'. %s",
                    what,
                    maxBytesOfReader,
                    dataset.name(),
                    remedy);
        }
    }

    private boolean isLarge(ExportPlan plan) {
        long cellsLeft =
                maxBytesOfReader / Double.BYTES / plan.dataset().schema().layerCount();
        for (ExportPlan page : plan.pages()) {
            cellsLeft -= page.units(/* countsOnce= */ false).stream()
                    .mapToLong(ExportList.Unit::getCells)
                    .sum();
            if (cellsLeft < 0) {
                return true;
            }
        }
        return false;
    }

    private boolean mayWrite(Principal caller, Dataset dataset) {
        try {
            permissions.checkWrite(caller, dataset.id());
            return true;
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.FORBIDDEN) {
                throw e;
            }
            return false;
        }
    }

    private JobRecord recordOf(JobId id, Duration timeout) {
        if (catalog.view().job(id).isEmpty()) {
            catalog.sync(timeout);
        }
        return catalog.view()
                .job(id)
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.UNKNOWN_JOB, "There is no export %s, or it has expired. Begin it again.", id));
    }

    private void renewIfDue(JobRecord record, Duration timeout) {
        Stopwatch age = sinceRenewal.asMap().computeIfAbsent(record.getId(), _ -> new Stopwatch());
        if (age.elapsed().compareTo(catalog.retention().state().policy().jobRenewal()) >= 0) {
            catalog.retention().renew(List.of(new JobId(record.getId())), timeout);
            age.restart();
        }
    }
}
