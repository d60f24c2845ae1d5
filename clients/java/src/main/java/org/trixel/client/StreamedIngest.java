package org.trixel.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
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
import org.trixel.protocol.v1.Lanes;

/**
 * A client's attempt at an ingest: it streams plain cells to a coordinator, which cuts them into pieces,
 * replicates those and commits. If that node fails, all cells are sent again to another, which first settles whether
 * the earlier attempt committed; so the ingest takes effect once. An ingest that makes several parts is left
 * to a {@link BulkIngest}.
 */
final class StreamedIngest implements IngestAttempts.Attempt {
    /** A node with a heap of 2 GiB reserves as much for more as for an unknown number. */
    private static final long MAX_CELLS_COUNTED = 32_000_000;

    /** Fewer are cut sooner than a client can connect to another node. */
    private static final long MIN_CELLS_FOR_HOME = 1 << 16;

    private final FailoverNodes nodes;
    private final Duration timeout;
    private final String user;
    private final List<Function<Dataset, CellSource>> files;
    private final Namesakes namesakes;
    private final PartLimits limits;
    private final ProgressDeadline deadline;
    private final ProgressListener progress;

    /** The node that is best for the dataset, until it has been tried. */
    private Optional<String> home = Optional.empty();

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
            PartLimits limits,
            ProgressListener progress) {
        this.limits = limits;
        this.nodes = nodes;
        this.timeout = timeout;
        this.user = user;
        this.files = files;
        this.namesakes = namesakes;
        this.progress = progress;
        deadline = nodes.deadline(timeout, ProgressListener.NONE);
    }

    @Override
    public IngestReport run(DatasetList description, Runnable checkpoint) {
        Dataset dataset = IngestAttempts.datasetOf(description);
        home = Optional.of(description.getIngestNode()).filter(address -> !address.isEmpty());
        Consumer<DuplexCall<IngestRequest, IngestReply>> sendAll = call -> {
            for (int file = 0; file < files.size(); file++) {
                checkpoint.run();
                try (CellSource source = files.get(file).apply(dataset)) {
                    send(call, source, file);
                }
            }
        };
        IngestFiles headers;
        if (files.size() == 1) {
            try (CellSource lone = files.getFirst().apply(dataset)) {
                headers = IngestFiles.of(files.getFirst(), lone, dataset);
                if (headers.areFew(limits)) {
                    // A further try opens it anew, since a source may count what is read from it.
                    AtomicBoolean isRead = new AtomicBoolean();
                    return streamAtOneNode(dataset, headers.cells(), call -> {
                        if (isRead.getAndSet(true)) {
                            sendAll.accept(call);
                        } else {
                            send(call, lone, 0);
                        }
                    });
                }
            }
        } else {
            headers = IngestFiles.read(files, dataset);
        }
        Lanes lanes = headers.areFew(limits) ? Lanes.getDefaultInstance() : BulkIngest.listLanes(nodes, timeout);
        if (lanes.getLanesCount() > 0) {
            List<IngestFiles.Part> parts = headers.divide(
                    limits, lanes.getBucketMillis() * dataset.tileSize().baseBuckets(), lanes.getLanesCount());
            // A part that is very large stages its manifest in pages, even if it is the only one.
            if (parts.size() > 1 || headers.values() > limits.maxValues()) {
                return new BulkIngest(nodes, start(dataset, 0).build(), headers, parts, lanes, progress)
                        .run(checkpoint);
            }
        }
        return streamAtOneNode(dataset, headers.cells(), sendAll);
    }

    /** A small ingest declares its size, so that it need not wait for others to end. */
    private IngestReport streamAtOneNode(
            Dataset dataset, long cells, Consumer<DuplexCall<IngestRequest, IngestReply>> sendFiles) {
        home = home.filter(_ -> cells >= MIN_CELLS_FOR_HOME);
        if (cells <= MAX_CELLS_COUNTED) {
            try {
                return stream(start(dataset, Math.max(1, cells)), sendFiles);
            } catch (TrixelException e) {
                // Its small size got it little memory, which may be too little for scattered cells or a wide halo.
                if (e.code() != ErrorCode.LIMIT_EXCEEDED) {
                    throw e;
                }
            }
        }
        return stream(start(dataset, 0), sendFiles);
    }

    private IngestReport stream(
            IngestRequest.Start.Builder start, Consumer<DuplexCall<IngestRequest, IngestReply>> sendFiles) {
        List<IngestReply.Committed> outcomes = new ArrayList<>();
        // The dataset has just been described, or the last attempt answered, and opening files is no waiting.
        deadline.progressed();
        nodes.withFailover(deadline, home, node -> {
            start.setWillNotWait(home.filter(node::isAt).isPresent());
            home = Optional.empty();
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
                    reply = commit(call, node);
                }
                outcomes.add(reply.getCommitted());
            }
        });
        IngestReply.Committed outcome = outcomes.getLast();
        nodes.noteVersion(outcome.getVersion());
        return new IngestReport(
                outcome.getVersion(), staged.getCells(), staged.getDropped(), outcome.getReplaced(), staged.getBytes());
    }

    private IngestRequest.Start.Builder start(Dataset dataset, long maxCells) {
        return IngestRequest.Start.newBuilder()
                .setDataset(dataset.name())
                .setGeneration(dataset.generation())
                .setTimeoutMillis(Math.max(1, timeout.toMillis()))
                .setMaxCells(maxCells)
                .setReplace(namesakes == Namesakes.REPLACE)
                .setReader(IngestRequest.Reader.CHECKED)
                .setUser(user);
    }

    private void send(DuplexCall<IngestRequest, IngestReply> call, CellSource source, int file) {
        send(call, accepted, source, part -> reached((file + part) / files.size()));
    }

    static void send(
            DuplexCall<IngestRequest, IngestReply> call,
            IngestReply.Accepted accepted,
            CellSource source,
            ProgressListener progress) {
        SlabEncoder writer = new SlabEncoder(new ProgressReportingSource(source, progress), accepted);
        call.send(IngestRequest.newBuilder().setSource(writer.header()).build());
        writer.forEachSlab(
                slab -> call.send(IngestRequest.newBuilder().setSlab(slab).build()));
    }

    static IngestReply end(DuplexCall<IngestRequest, IngestReply> call) {
        call.send(IngestRequest.newBuilder()
                .setEnd(IngestRequest.End.getDefaultInstance())
                .build());
        return call.receive();
    }

    /** Each {@code staged} after the first means that another write of the same units came in between. */
    private IngestReply commit(DuplexCall<IngestRequest, IngestReply> call, NodeTry node) {
        IngestReply reply = end(call);
        IdleTimeout conflicts = new IdleTimeout(timeout);
        for (int asked = 0; reply.hasStaged(); asked++) {
            if (asked > 1 && conflicts.isOver()) {
                throw new TrixelException(
                        ErrorCode.WRITE_CONFLICT,
                        "Others keep changing the same steps or granules. Nothing was ingested. Repeat the ingest.");
            }
            staged = reply.getStaged();
            node.noteWrite();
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
        progress.reached(fraction);
    }
}
