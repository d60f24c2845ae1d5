package org.trixel.client;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.DuplexCall;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.IngestRequest;
import org.trixel.protocol.v1.Lanes;
import org.trixel.protocol.v1.PartsReply;
import org.trixel.protocol.v1.PartsRequest;

/**
 * A client's attempt at a large ingest, by scatter and commit. It reads several parts at once, and streams each to a
 * node of its site, which cuts and replicates it and stages its manifest. A part whose node fails is sent again to
 * another. One call to any node then commits them all, as one version. The id under which it does that commits at most
 * once, so the call is simply repeated if its node fails.
 */
final class BulkIngest {
    /** A part is void if a halo was widened or its copies were lost, which seldom happens twice. */
    private static final int MAX_ROUNDS = 5;

    /** Aborting only saves the federation from waiting for the lease to expire. */
    private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(2);

    /** One core of a client reads as fast as several nodes of one core cut and replicate. */
    private static final int LANES_A_CORE = 8;

    /** A lane that is silent for a moment is more often busy than lost, and to leave it means to send its part again. */
    private static final Duration MAX_PATIENCE = Duration.ofSeconds(10);

    private static final Duration RELISTING_PERIOD = Duration.ofSeconds(30);
    private static final Duration RELISTING_TIMEOUT = Duration.ofSeconds(5);

    private static final long MIN_LANE_BYTES = 16 << 20;
    private static final long MAX_BAND_BYTES = 128 << 20;

    private final FailoverNodes nodes;
    private final Duration timeout;
    private final IngestRequest.Start start;
    private final IngestFiles files;
    private final List<IngestFiles.Part> parts;
    private final LanePool lanes;
    private final int width;
    private final ProgressListener progress;
    private final IdleTimeout untilRelisting = new IdleTimeout(RELISTING_PERIOD);

    /** By the index of a part. */
    private final Map<Integer, IngestReply.Stored> stored = new ConcurrentSkipListMap<>();

    /** For each part, the most values that any try has read. */
    private final long[] valuesRead;

    /** For each part, what its latest try has read, unless that is void. The user is shown their sum. */
    private final long[] valuesShown;

    private final double valuesInAll;
    private long valuesShownInAll;

    /** @param start for an ingest of these files at one node */
    BulkIngest(
            FailoverNodes nodes,
            IngestRequest.Start start,
            IngestFiles files,
            List<IngestFiles.Part> parts,
            Lanes lanes,
            ProgressListener progress) {
        this.nodes = nodes;
        this.timeout = Duration.ofMillis(start.getTimeoutMillis());
        this.start =
                start.toBuilder().setBulkIngest(UUID.randomUUID().toString()).build();
        this.files = files;
        this.parts = parts;
        this.lanes = new LanePool(lanes, timeout);
        this.progress = progress;
        valuesRead = new long[parts.size()];
        valuesShown = new long[parts.size()];
        valuesInAll = Math.max(1, files.values());
        Runtime runtime = Runtime.getRuntime();
        width = Math.clamp(
                runtime.maxMemory() / 2 / bytesOfLane(files.valuesOfLargestUnit()),
                1,
                Math.min(lanes.getLanesCount(), LANES_A_CORE * runtime.availableProcessors()));
    }

    /** An estimate of the heap that reading and sending one part takes. */
    public static long bytesOfLane(long valuesOfUnit) {
        return MIN_LANE_BYTES + Math.min(MAX_BAND_BYTES, valuesOfUnit * Double.BYTES);
    }

    /** Has no lanes unless the federation takes bulk ingests. */
    static Lanes listLanes(FailoverNodes nodes, Duration timeout) {
        return nodes.call(ClientsGrpc.getListLanesMethod(), _ -> Empty.getDefaultInstance(), timeout);
    }

    /** @param checkpoint as in {@link IngestAttempts.Attempt} */
    IngestReport run(Runnable checkpoint) {
        IngestReply.Committed outcome;
        try {
            outcome = sendAndCommit(checkpoint);
        } catch (RuntimeException failure) {
            outcome = abortAfter(failure).orElseThrow(() -> failure);
        }
        nodes.noteVersion(outcome.getVersion());
        return new IngestReport(
                outcome.getVersion(),
                stored.values().stream().mapToLong(IngestReply.Stored::getCells).sum(),
                stored.values().stream()
                        .mapToLong(IngestReply.Stored::getDropped)
                        .sum(),
                outcome.getReplaced(),
                stored.values().stream().mapToLong(IngestReply.Stored::getBytes).sum());
    }

    private IngestReply.Committed sendAndCommit(Runnable checkpoint) {
        List<Integer> toSend = IntStream.range(0, parts.size()).boxed().toList();
        Runnable checkEditions = files.pinEditions(parts);
        for (int round = 0; round < MAX_ROUNDS; round++) {
            try (TaskGroup senders = new TaskGroup(width)) {
                for (int part : toSend) {
                    checkpoint.run();
                    relistIfDue();
                    senders.start(() -> stored.put(part, sendUntilStored(part)));
                }
                senders.awaitAll();
            }
            checkEditions.run();
            PartsReply reply = commit();
            if (reply.hasCommitted()) {
                return reply.getCommitted();
            }
            Set<String> lacking = Set.copyOf(reply.getLackingList());
            toSend = List.copyOf(Maps.filterValues(stored, part -> lacking.contains(part.getPart()))
                    .keySet());
            toSend.forEach(part -> show(part, 0));
        }
        throw new TrixelException(
                ErrorCode.TOO_FEW_COPIES,
                "Nodes keep failing, and with them the copies of the ingest's cells. Nothing was ingested. See 'trixel"
                        + " status', bring nodes back, and repeat the ingest.");
    }

    /** Nodes come back, and so does the client to its own site, if it has had to leave that. */
    private void relistIfDue() {
        if (untilRelisting.isOver()) {
            try {
                lanes.relist(listLanes(nodes, RELISTING_TIMEOUT));
            } catch (TrixelException _) {
                // The lanes may work all the same.
                TrixelException.throwIfInterrupted();
            }
            untilRelisting.progressed();
        }
    }

    private IngestReply.Stored sendUntilStored(int part) {
        long values = parts.get(part).values();
        for (int voided = 0; ; ) {
            Optional<LanePool.Lane> lane = lanes.take(values);
            try {
                Optional<IngestReply.Stored> outcome =
                        lane.isPresent() ? tryLane(lane.get(), part) : Optional.of(sendWithFailover(part));
                if (outcome.isPresent()) {
                    return outcome.get();
                }
            } catch (TrixelException e) {
                if (Remedy.of(e.code()) != Remedy.SEND_AGAIN || ++voided == MAX_ROUNDS) {
                    throw e;
                }
            } finally {
                lanes.release(lane);
            }
            show(part, 0);
        }
    }

    /** Empty if another lane may do better. */
    private Optional<IngestReply.Stored> tryLane(LanePool.Lane lane, int part) {
        AtomicBoolean isAccepted = new AtomicBoolean();
        Duration patience = Comparators.min(MAX_PATIENCE, timeout.dividedBy(4));
        NodeConnection node = nodes.connectionTo(lane.host(), lane.port());
        Stopwatch quiet = new Stopwatch();
        AtomicBoolean isCutOff = new AtomicBoolean();
        // Until a lane has the part, nothing is lost by leaving it.
        Supplier<Duration> whenSilent = () -> isAccepted.get() || !lanes.isInDoubt(lane) ? patience : Duration.ZERO;
        try (CutOffWatch watch = nodes.watch(node);
                DuplexCall<IngestRequest, IngestReply> call =
                        node.open(ClientsGrpc.getIngestMethod(), whenSilent, () -> {
                            if (watch.look(quiet.elapsed()) == NodePool.Contact.CUT_OFF
                                    && watch.outOfContactFor(quiet.elapsed()).compareTo(patience) >= 0) {
                                isCutOff.set(true);
                                throw NodeTry.cutOff();
                            }
                        })) {
            IngestReply.Accepted accepted = begin(call, start);
            isAccepted.set(true);
            IngestReply.Stored outcome = send(call, accepted, part, quiet::restart, quiet::restart);
            lanes.progressed();
            return Optional.of(outcome);
        } catch (TrixelException e) {
            TrixelException.throwIfInterrupted();
            Remedy remedy = Remedy.of(e.code());
            // Its address may even lead to another federation from here, so its refusal to begin is not final.
            if (remedy == Remedy.SEND_AGAIN || (isAccepted.get() && !remedy.isFailover())) {
                throw e;
            }
            if (isCutOff.get()) {
                lanes.wasCutOff(lane, parts.get(part).values());
            } else {
                lanes.failed(lane, parts.get(part).values(), e.code());
            }
            return Optional.empty();
        }
    }

    /** That may lead to another site, whose lanes are then used. */
    private IngestReply.Stored sendWithFailover(int part) {
        ProgressDeadline deadline = nodes.deadline(timeout, ProgressListener.NONE);
        deadline.waitedBefore(lanes.lost());
        List<IngestReply.Stored> outcomes = new ArrayList<>();
        nodes.withFailover(deadline, node -> {
            try (DuplexCall<IngestRequest, IngestReply> call = node.openSilent(ClientsGrpc.getIngestMethod())) {
                IngestReply.Accepted accepted = begin(
                        call,
                        start.toBuilder()
                                .setWaitedMillis(deadline.waited().toMillis())
                                .build());
                outcomes.add(send(call, accepted, part, deadline::progressed, deadline::worked));
            }
        });
        lanes.progressed();
        lanes.relist(listLanes(nodes, timeout));
        return outcomes.getLast();
    }

    private static IngestReply.Accepted begin(DuplexCall<IngestRequest, IngestReply> call, IngestRequest.Start start) {
        call.send(IngestRequest.newBuilder().setStart(start).build());
        return call.receive().getAccepted();
    }

    /** As it reads, it runs {@code onFurther} if no try has come so far, and otherwise {@code onRepeat}. */
    private IngestReply.Stored send(
            DuplexCall<IngestRequest, IngestReply> call,
            IngestReply.Accepted accepted,
            int part,
            Runnable onFurther,
            Runnable onRepeat) {
        long valuesSent = 0;
        for (IngestFiles.Slice slice : parts.get(part).slices()) {
            long before = valuesSent;
            files.open(
                    slice,
                    source -> StreamedIngest.send(call, accepted, source, fraction -> {
                        long read = before + (long) (fraction * slice.values());
                        (noteRead(part, read) ? onFurther : onRepeat).run();
                    }));
            valuesSent += slice.values();
        }
        return StreamedIngest.end(call).getStored();
    }

    private synchronized boolean noteRead(int part, long values) {
        boolean isFurther = values > valuesRead[part];
        if (isFurther) {
            valuesRead[part] = values;
            lanes.progressed();
        }
        show(part, values);
        return isFurther;
    }

    private synchronized void show(int part, long values) {
        valuesShownInAll += values - valuesShown[part];
        valuesShown[part] = values;
        progress.reached(valuesShownInAll / valuesInAll);
    }

    /** Optimistic concurrency control, as for a delete: only a client that still waits reads the version again. */
    private PartsReply commit() {
        PartsRequest.Builder request = request();
        stored.values().forEach(part -> request.addParts(part.getPart()));
        return FailoverNodes.untilNoConflict(timeout, () -> {
            request.setSeenVersion(nodes.call(ClientsGrpc.getPingMethod(), _ -> Empty.getDefaultInstance(), timeout)
                    .getVersion());
            return end(ClientsGrpc.getCommitPartsMethod(), request, timeout);
        });
    }

    /**
     * Returns the ingest's outcome if a commit has got there first. Before another attempt may begin, this one must be
     * known to be aborted, or the ingest could take effect twice.
     */
    private Optional<IngestReply.Committed> abortAfter(RuntimeException failure) {
        boolean mayStartAgain = failure instanceof TrixelException e && Remedy.of(e.code()) == Remedy.SEND_AGAIN;
        boolean wasInterrupted = Thread.interrupted();
        try {
            PartsReply reply =
                    end(ClientsGrpc.getAbortPartsMethod(), request(), mayStartAgain ? timeout : ABORT_TIMEOUT);
            return reply.hasCommitted() ? Optional.of(reply.getCommitted()) : Optional.empty();
        } catch (TrixelException e) {
            if (mayStartAgain) {
                throw e;
            }
            return Optional.empty();
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private PartsReply end(
            MethodDescriptor<PartsRequest, PartsReply> method, PartsRequest.Builder request, Duration limit) {
        List<PartsReply> replies = new ArrayList<>();
        ProgressDeadline deadline = nodes.deadline(limit, ProgressListener.NONE);
        nodes.withFailover(deadline, node -> {
            try {
                node.callSilent(
                        method, request.setTimeoutMillis(node.waitMillis()).build(), replies::add);
            } catch (TrixelException e) {
                if (e.code() == ErrorCode.NODE_UNREACHABLE && method.equals(ClientsGrpc.getCommitPartsMethod())) {
                    // A node bounds its own waits, so it was at work until it was lost, for however long.
                    deadline.worked();
                }
                throw e;
            }
        });
        return replies.getLast();
    }

    private PartsRequest.Builder request() {
        return PartsRequest.newBuilder()
                .setBulkIngest(start.getBulkIngest())
                .setDataset(start.getDataset())
                .setGeneration(start.getGeneration())
                .setReplace(start.getReplace());
    }
}
