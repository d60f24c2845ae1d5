package org.trixel.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.ingest.slab.SlabEncoder;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.DuplexCall;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.DatasetList;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.IngestRequest;

/**
 * A client's attempt at an ingest: it streams plain cells to a coordinator, which cuts them into pieces,
 * replicates those and commits. If that node fails, all cells are sent again to another, which first settles whether
 * the earlier attempt committed; so the ingest takes effect once.
 */
final class StreamedIngest implements IngestAttempts.Attempt {
    /** Counting their cells opens each file once more. */
    private static final int MAX_FILES_COUNTED = 256;

    /** A node reserves as much for more as for an unknown number. */
    private static final long MAX_CELLS_COUNTED = 2_000_000;

    private final FailoverNodes nodes;
    private final Duration timeout;
    private final String user;
    private final List<Function<Dataset, CellSource>> files;
    private final Namesakes namesakes;
    private final ProgressDeadline deadline;
    private boolean hasSentCells;
    private IngestReply.Accepted accepted = IngestReply.Accepted.getDefaultInstance();

    /** The last attempt that was told to commit. */
    private IngestReply.Staged staged = IngestReply.Staged.getDefaultInstance();

    StreamedIngest(
            FailoverNodes nodes,
            Duration timeout,
            String user,
            List<Function<Dataset, CellSource>> files,
            Namesakes namesakes,
            ProgressListener progress) {
        this.nodes = nodes;
        this.timeout = timeout;
        this.user = user;
        this.files = files;
        this.namesakes = namesakes;
        deadline = nodes.deadline(timeout, progress);
    }

    /** A small ingest declares its size, so that it need not wait for others to end. */
    @Override
    public IngestReport run(DatasetList description, Runnable checkpoint) {
        Dataset dataset = IngestAttempts.datasetOf(description);
        Consumer<DuplexCall<IngestRequest, IngestReply>> sendAll = call -> {
            for (int file = 0; file < files.size(); file++) {
                checkpoint.run();
                try (CellSource source = files.get(file).apply(dataset)) {
                    send(call, source, file);
                }
            }
        };
        try {
            if (files.size() == 1) {
                try (CellSource lone = files.getFirst().apply(dataset)) {
                    return stream(start(dataset, Math.max(1, cellsOf(lone))), call -> send(call, lone, 0));
                }
            }
            OptionalLong cells = cellsIfFew(dataset);
            if (cells.isPresent()) {
                return stream(start(dataset, Math.max(1, cells.getAsLong())), sendAll);
            }
        } catch (TrixelException e) {
            // Its small size got it little memory, which may be too little for scattered cells or a wide halo.
            if (e.code() != ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
        }
        return stream(start(dataset, 0), sendAll);
    }

    private OptionalLong cellsIfFew(Dataset dataset) {
        if (files.size() > MAX_FILES_COUNTED) {
            return OptionalLong.empty();
        }
        long cells = 0;
        for (Function<Dataset, CellSource> file : files) {
            try (CellSource source = file.apply(dataset)) {
                cells += cellsOf(source);
            }
            if (cells > MAX_CELLS_COUNTED) {
                return OptionalLong.empty();
            }
        }
        return OptionalLong.of(cells);
    }

    private IngestReport stream(
            IngestRequest.Start.Builder start, Consumer<DuplexCall<IngestRequest, IngestReply>> sendFiles) {
        List<IngestReply.Committed> outcomes = new ArrayList<>();
        // The dataset has just been described, or the last attempt answered, and opening files is no waiting.
        deadline.progressed();
        nodes.withFailover(deadline, node -> {
            if (hasSentCells && node.lackedCatalog()) {
                // It would take all the cells again, only to wait as the last one did.
                throw NodeTry.noCatalog();
            }
            try (DuplexCall<IngestRequest, IngestReply> call = node.openSilent(ClientsGrpc.getIngestMethod())) {
                start.setWaitedMillis(deadline.waited().toMillis());
                start.setEarlierAttempt(staged.getAttempt());
                call.send(IngestRequest.newBuilder().setStart(start).build());
                IngestReply reply = call.receive();
                if (reply.hasAccepted()) {
                    accepted = reply.getAccepted();
                    sendFiles.accept(call);
                    reply = commit(call);
                }
                outcomes.add(reply.getCommitted());
            }
        });
        IngestReply.Committed outcome = outcomes.getLast();
        nodes.noteVersion(outcome.getVersion());
        return new IngestReport(outcome.getVersion(), staged.getCells(), staged.getDropped(), outcome.getReplaced());
    }

    private IngestRequest.Start.Builder start(Dataset dataset, long maxCells) {
        return IngestRequest.Start.newBuilder()
                .setDataset(dataset.name())
                .setGeneration(dataset.generation())
                .setTimeoutMillis(Math.max(1, timeout.toMillis()))
                .setMaxCells(maxCells)
                .setReplace(namesakes == Namesakes.REPLACE)
                .setUser(user);
    }

    private void send(DuplexCall<IngestRequest, IngestReply> call, CellSource source, int file) {
        SlabEncoder writer = new SlabEncoder(
                new ProgressReportingSource(source, part -> reached((file + part) / files.size())), accepted);
        call.send(IngestRequest.newBuilder().setSource(writer.header()).build());
        writer.forEachSlab(
                slab -> call.send(IngestRequest.newBuilder().setSlab(slab).build()));
    }

    /** Each {@code staged} after the first means that another write of the same units came in between. */
    private IngestReply commit(DuplexCall<IngestRequest, IngestReply> call) {
        call.send(IngestRequest.newBuilder()
                .setEnd(IngestRequest.End.getDefaultInstance())
                .build());
        IngestReply reply = call.receive();
        IdleTimeout conflicts = new IdleTimeout(timeout);
        for (int asked = 0; reply.hasStaged(); asked++) {
            if (asked > 1 && conflicts.isOver()) {
                throw new TrixelException(
                        ErrorCode.WRITE_CONFLICT,
                        "Others keep changing the same steps or granules. Nothing was ingested. Repeat the ingest.");
            }
            staged = reply.getStaged();
            call.send(IngestRequest.newBuilder()
                    .setCommit(IngestRequest.Commit.newBuilder().setSeenVersion(staged.getSeenVersion()))
                    .build());
            reply = call.receive();
        }
        return reply;
    }

    private void reached(double fraction) {
        hasSentCells = true;
        deadline.reached(fraction);
    }

    private static long cellsOf(CellSource source) {
        return (long) source.rows() * source.columns() * source.units().size();
    }
}
