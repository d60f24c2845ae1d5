package org.trixel.client;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.trixel.ingest.IngestPipeline;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.cut.CutterLimits;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.DatasetList;

/**
 * A bulk loader's attempt at an ingest: it runs the {@link IngestPipeline} in the client's own process, so the files
 * are cut here and the nodes are sent finished pieces, which they verify. That needs the loader's token; other clients
 * use a {@link StreamedIngest}.
 */
record LoaderIngest(
        FailoverNodes nodes, Duration timeout, List<Function<Dataset, CellSource>> files, ProgressListener progress)
        implements IngestAttempts.Attempt {
    private static final long BATCH_BYTES =
            Math.min(160L << 20, Runtime.getRuntime().maxMemory() / 6);
    private static final int PARCELS_IN_FLIGHT = 8;

    @Override
    public IngestReport run(DatasetList description, Runnable checkpoint) {
        Tiling tiling = new Tiling(description.getTileLevel(), description.getBucketMillis());
        Duration renewalPeriod = Duration.ofMillis(description.getRenewalMillis());
        IngestPipeline.Settings settings = new IngestPipeline.Settings(
                BATCH_BYTES,
                CutterLimits.NONE,
                NodeConnection.MAX_MESSAGE_BYTES,
                PARCELS_IN_FLIGHT,
                renewalPeriod,
                timeout);
        Dataset dataset = IngestAttempts.datasetOf(description);
        IngestProgress reached = new IngestProgress(progress, files.size());
        IngestPipeline.Listener listener = new IngestPipeline.Listener() {
            @Override
            public void beforeBatch() {
                checkpoint.run();
            }

            @Override
            public void stored(double cells) {
                reached.stored(cells);
            }
        };
        try (IngestPipeline ingestPipeline =
                new IngestPipeline(new LoaderCalls(nodes, timeout), dataset, tiling, settings, listener)) {
            for (int file = 0; file < files.size(); file++) {
                try (CellSource source = files.get(file).apply(dataset)) {
                    ingestPipeline.add(reached.watch(source, file));
                }
            }
            ingestPipeline.finish();
            Committed outcome = ingestPipeline.commit();
            return new IngestReport(
                    outcome.getVersion(), ingestPipeline.cells(), ingestPipeline.dropped(), outcome.getReplaced());
        }
    }
}
