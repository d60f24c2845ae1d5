package org.trixel.client;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.tile.StepSample;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.AlterRequest;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.CreateRequest;
import org.trixel.protocol.v1.DatasetDescription;
import org.trixel.protocol.v1.DatasetList;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.DropRequest;
import org.trixel.protocol.v1.IngestRequest;
import org.trixel.protocol.v1.MadeBy;
import org.trixel.protocol.v1.RestoreRequest;

/** Creates, alters, describes and drops datasets. {@link TrixelClient} documents the calls. */
final class DatasetClient {
    private static final String AFTER_ALL_NAMES = "~";

    private final FailoverNodes nodes;
    private final Duration timeout;

    DatasetClient(FailoverNodes nodes, Duration timeout) {
        this.nodes = nodes;
        this.timeout = timeout;
    }

    void createDataset(Dataset dataset, Optional<StepSample> sample, boolean force) {
        CreateRequest.Builder request = CreateRequest.newBuilder()
                .setId(UUID.randomUUID().toString())
                .setDataset(DatasetWire.encode(dataset.withoutUsualBounds()))
                .setReader(IngestRequest.Reader.CHECKED)
                .setForce(force);
        sample.ifPresent(steps -> request.getStepSampleBuilder()
                .setIntervalMillis(steps.intervalMillis())
                .setSpanMillis(steps.spanMillis()));
        var _ = nodes.call(
                ClientsGrpc.getCreateDatasetMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }

    void widenHalo(
            String dataset, OptionalLong millimetres, OptionalLong millis, boolean force, ProgressListener progress) {
        AlterRequest.Builder request =
                AlterRequest.newBuilder().setDataset(dataset).setForce(force);
        millimetres.ifPresent(request::setHaloMillimetres);
        millis.ifPresent(request::setHaloMillis);
        alter(request, progress);
    }

    void cancelWidening(String dataset) {
        alter(AlterRequest.newBuilder().setDataset(dataset).setCancel(true), ProgressListener.NONE);
    }

    private void alter(AlterRequest.Builder request, ProgressListener progress) {
        Dataset seen = dataset(request.getDataset()).dataset();
        request.getSeenBuilder()
                .setIngestHalo(ModelWire.encode(seen.ingestHalo()))
                .setCancelledWidenings(seen.cancelledWidenings());
        ProgressDeadline deadline = nodes.deadline(timeout, progress);
        AtomicReference<@Nullable TrixelException> lackOfRoom = new AtomicReference<>();
        try {
            nodes.withFailover(deadline, node -> {
                try {
                    node.callSilent(
                            ClientsGrpc.getAlterDatasetMethod(),
                            request.setTimeoutMillis(node.waitMillis()).build(),
                            reply -> deadline.reached(reply.getFraction()));
                } catch (TrixelException e) {
                    if (e.code() == ErrorCode.DISK_FULL) {
                        lackOfRoom.set(e);
                    }
                    throw e;
                }
            });
        } catch (TrixelException e) {
            // A node cancels a widening that does not fit, and the next try learns only that it was cancelled.
            throw e.code() == ErrorCode.WIDENING_CANCELLED ? Objects.requireNonNullElse(lackOfRoom.get(), e) : e;
        }
    }

    long restoreDataset(String dataset, OptionalLong droppedIn) {
        RestoreRequest.Builder request = RestoreRequest.newBuilder()
                .setId(UUID.randomUUID().toString())
                .setDataset(dataset)
                .setDroppedIn(droppedIn.orElse(0));
        return nodes.write(
                        ClientsGrpc.getRestoreDatasetMethod(),
                        (millis, seen) -> request.setTimeoutMillis(millis)
                                .setSeenVersion(seen)
                                .build(),
                        timeout)
                .getVersion();
    }

    long dropDataset(String dataset, boolean purge) {
        DropRequest.Builder request = DropRequest.newBuilder()
                .setPurge(purge)
                .setId(UUID.randomUUID().toString())
                .setDataset(dataset);
        return nodes.write(
                        ClientsGrpc.getDropDatasetMethod(),
                        (millis, seen) -> request.setTimeoutMillis(millis)
                                .setSeenVersion(seen)
                                .build(),
                        timeout)
                .getVersion();
    }

    List<DatasetInfo> datasets() {
        return allPages(DescribeRequest.newBuilder());
    }

    List<DatasetInfo> survey(Optional<String> dataset, Optional<SnapshotName> snapshot) {
        DescribeRequest.Builder request = dataset.map(DatasetClient::requestFor).orElseGet(DescribeRequest::newBuilder);
        snapshot.map(SnapshotName::toString).ifPresent(request::setSnapshot);
        request.setWantsCoverage(true);
        if (dataset.isEmpty()) {
            return allPages(request);
        }
        DatasetList list = describe(request.setSavesAfter(0));
        DatasetDescription first = list.getDatasets(0);
        return List.of(
                first.hasNextSavesAfter()
                        ? DatasetInfo.of(first, allSaves(first, request.setSnapshot(Long.toString(list.getSnapshot()))))
                        : DatasetInfo.of(first));
    }

    /** They are kept on disk, since their texts together may exceed the heap. */
    private List<MadeBy> allSaves(DatasetDescription first, DescribeRequest.Builder request) {
        RecordSpool saves = new RecordSpool(Path.of(System.getProperty("java.io.tmpdir")));
        for (DatasetDescription page = first;
                ;
                page = describe(request.setSavesAfter(page.getNextSavesAfter())).getDatasets(0)) {
            page.getMadeByList().forEach(save -> saves.add(save.toByteString()));
            if (!page.hasNextSavesAfter()) {
                return Lists.transform(saves.records(), DatasetClient::parseSave);
            }
        }
    }

    private static MadeBy parseSave(byte[] bytes) {
        try {
            return MadeBy.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<DatasetInfo> allPages(DescribeRequest.Builder request) {
        List<DatasetInfo> all = new ArrayList<>();
        while (true) {
            DatasetList page = describe(request);
            page.getDatasetsList().stream().map(DatasetInfo::of).forEach(all::add);
            if (!page.getHasMore()) {
                return all;
            }
            request.setAfter(all.getLast().dataset().name());
        }
    }

    Map<String, String> unreadable() {
        // Every page has them, and this one has nothing else.
        return describe(DescribeRequest.newBuilder().setAfter(AFTER_ALL_NAMES)).getUnreadableMap();
    }

    DatasetInfo dataset(String name) {
        return DatasetInfo.of(describeOne(name, /* mayBeStale= */ false).getDatasets(0));
    }

    DatasetLayout layout(String name) {
        DatasetList list = describeOne(name, /* mayBeStale= */ false);
        Dataset dataset = DatasetInfo.of(list.getDatasets(0)).dataset();
        return new DatasetLayout(
                dataset, list.getBucketMillis() * dataset.tileSize().baseBuckets(), list.getVersion());
    }

    Map<Long, String> unitOrigins(String name) {
        Map<Long, String> origins = new HashMap<>();
        Set<Long> lost = new HashSet<>();
        DescribeRequest.Builder request = requestFor(name).setOriginsFrom(Long.MIN_VALUE);
        while (true) {
            var page = describe(request).getDatasets(0).getOrigins();
            page.getOriginsList()
                    .forEach(
                            origin -> origin.getUnitsList().forEach(unit -> origins.put(unit, origin.getSnapshotId())));
            lost.addAll(page.getLostList());
            if (!page.hasNext()) {
                origins.keySet().removeAll(lost);
                return origins;
            }
            request.setOriginsFrom(page.getNext());
        }
    }

    Optional<String> snapshotId(String dataset, long version) {
        try {
            return Optional.of(describe(requestFor(dataset).setNamedVersion(version))
                            .getVersionName())
                    .filter(name -> !name.isEmpty());
        } catch (TrixelException e) {
            // The ingest has taken effect, so a right that was lost since must not make it a refusal.
            if (e.code().isDenial()) {
                return Optional.empty();
            }
            throw e;
        }
    }

    DatasetList describeOne(String dataset, boolean mayBeStale) {
        return describe(requestFor(dataset).setMayBeStale(mayBeStale));
    }

    private static DescribeRequest.Builder requestFor(String dataset) {
        if (dataset.isEmpty()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "The dataset's name is empty.");
        }
        return DescribeRequest.newBuilder().setDataset(dataset);
    }

    private DatasetList describe(DescribeRequest.Builder request) {
        DatasetList list = nodes.call(
                ClientsGrpc.getDescribeDatasetsMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
        nodes.noteVersion(list.getVersion());
        return list;
    }
}
