package org.trixel.client;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.DeleteRequest;

/** Changes a dataset's cells, by ingests and deletes. {@link TrixelClient} documents the calls. */
final class IngestClient {
    private final FailoverNodes nodes;
    private final Duration timeout;
    private final String user;
    private final DatasetClient datasets;

    IngestClient(FailoverNodes nodes, Duration timeout, String user, DatasetClient datasets) {
        this.nodes = nodes;
        this.timeout = timeout;
        this.user = user;
        this.datasets = datasets;
    }

    IngestReport ingest(
            String dataset,
            List<Function<Dataset, CellSource>> files,
            Namesakes namesakes,
            PartLimits limits,
            ProgressListener progress) {
        IngestAttempts.Attempt attempt = new StreamedIngest(nodes, timeout, user, files, namesakes, limits, progress);
        return new IngestAttempts(mayBeStale -> datasets.describeOne(dataset, mayBeStale), attempt).run();
    }

    long deleteSteps(String dataset, TimeRange times) {
        return delete(DeleteRequest.newBuilder().setDataset(dataset).setSteps(ModelWire.encode(times)));
    }

    long deleteGranule(String dataset, String granule) {
        return delete(DeleteRequest.newBuilder().setDataset(dataset).setGranule(granule));
    }

    private long delete(DeleteRequest.Builder request) {
        request.setId(UUID.randomUUID().toString());
        return nodes.write(
                        ClientsGrpc.getDeleteMethod(),
                        (millis, seen) -> request.setTimeoutMillis(millis)
                                .setSeenVersion(seen)
                                .build(),
                        timeout)
                .getVersion();
    }
}
