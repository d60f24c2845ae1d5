package org.trixel.node.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.LedgerRow;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.Usage;

/**
 * Meters a job's traffic: every request and reply of a job leaves a node through here. It counts each message's bytes
 * by their kind (raw, halo, partial, result or control), and by whether they cross between sites. It refuses to send
 * raw cells to another site, or more than the job's limit. It writes the counts in the {@link JobTrafficLedger}, and passes
 * the rows that its callees send on to its caller. An instance serves one call. Thread-safe.
 */
public final class JobTrafficCounter {
    /** gRPC's prefix to each message. TLS and TCP add a little more, which is not counted. */
    private static final int FRAMING_BYTES = 5;

    /** Takes back the rest of the reply that this thread is sending. */
    private static final ScopedValue<LongConsumer> ON_UNSENT = ScopedValue.newInstance();

    private final PeerNetwork network;
    private final String job;

    /** Looked up each time, since the ledger forgets the jobs that it has not heard of for longest. */
    private final Supplier<JobAccount> account;

    /** By writer: the rows that callees have sent since the last reply to the caller. */
    private final Map<Long, LedgerRow> untold = new LinkedHashMap<>();

    private final AtomicLong repliesHeard = new AtomicLong();

    /** Where to report the first bytes between sites, until that is done. */
    private final AtomicReference<@Nullable Consumer<JobFrame.Builder>> toTellOfCrossing = new AtomicReference<>();

    private final Allowance allowance;

    /** The number that the caller has given this call, if it began with no allowance. */
    private volatile long attempt;

    /** For work that is no job's, and has no limit. */
    public JobTrafficCounter(PeerNetwork network) {
        this(network, "");
    }

    /** @param job its id, or empty for work that is no job's */
    public JobTrafficCounter(PeerNetwork network, String job) {
        this.network = network;
        this.job = job;
        allowance = new Allowance(network);
        account = job.isEmpty()
                ? Suppliers.ofInstance(new JobAccount())
                : () -> network.jobTraffic().account(job);
    }

    public String job() {
        return job;
    }

    /** For whoever sends a reply in slices, and was stopped before its last bytes. */
    public static void noteUnsent(long bytes) {
        if (ON_UNSENT.isBound()) {
            ON_UNSENT.get().accept(bytes);
        }
    }

    /**
     * Sends a request, and takes on the rows that come with its replies. {@link ProgressSigns} are only {@link
     * #repliesHeard heard}, except a merger's, which are for the client, and a holder's.
     */
    public <Q extends MessageLite> void ask(
            Member to, MethodDescriptor<Q, JobFrame> method, Q request, Consumer<JobFrame> replies) {
        allowance.obtain();
        count(to, control(request));
        call(to, method, request, () -> true, replies);
    }

    /** As {@link #ask}, for a chunk that no other call will compute on its behalf. */
    public void merge(Member to, MergeRequest request, Consumer<JobFrame> replies) {
        count(to, control(request));
        attempt(
                to,
                PeersGrpc.getMergeMethod(),
                number -> request.toBuilder().setAttempt(number).build(),
                replies);
    }

    /** As {@link #ask}. A scan's request may be large, so to another site it takes this node's row, in case this dies. */
    public void scan(Member to, ScanRequest request, Consumer<JobFrame> replies) {
        scan(to, PeersGrpc.getScanMethod(), request, replies);
    }

    /** As {@link #scan}. The only reply that is passed on is the partial. */
    public void combine(Member to, ScanRequest request, Consumer<JobFrame> replies) {
        scan(to, PeersGrpc.getCombineMethod(), request, replies);
    }

    private void scan(
            Member to,
            MethodDescriptor<ScanRequest, JobFrame> method,
            ScanRequest request,
            Consumer<JobFrame> replies) {
        int raw = request.getCarriesList().stream().mapToInt(ByteString::size).sum();
        count(
                to,
                Traffic.newBuilder()
                        .setRaw(raw)
                        .setControl(sizeOf(request) - raw)
                        .build());
        ScanRequest sent = network.isAtThisSite(to)
                ? request
                : request.toBuilder().setSender(account.get().ownRow()).build();
        attempt(to, method, number -> sent.toBuilder().setAttempt(number).build(), replies);
    }

    /** Within the site, the callee begins with no {@link Allowance}. */
    private <Q extends MessageLite> void attempt(
            Member to, MethodDescriptor<Q, JobFrame> method, LongFunction<Q> numbered, Consumer<JobFrame> replies) {
        if (!network.isAtThisSite(to) || !Feature.ALLOWANCES.isIn(network.format())) {
            allowance.obtain();
            call(to, method, numbered.apply(0), () -> true, replies);
            return;
        }
        Allowance.Attempts attempts = network.jobTraffic().attempts;
        long number = attempts.begin(allowance);
        try {
            call(to, method, numbered.apply(number), () -> attempts.end(number), replies);
        } finally {
            var _ = attempts.end(number);
        }
    }

    /** For the callee of {@link #merge}. */
    public void received(MergeRequest request) {
        attempt = request.getAttempt();
    }

    /** For the callee of {@link #scan}. */
    public void received(ScanRequest request) {
        attempt = request.getAttempt();
        if (request.hasSender()) {
            account.get().witness(request.getSender());
        }
    }

    /** A gateway does not look into what it passes on, so the caller counts that hop. */
    private <Q extends MessageLite> void call(
            Member to,
            MethodDescriptor<Q, JobFrame> method,
            Q request,
            BooleanSupplier mayHaveCrossed,
            Consumer<JobFrame> replies) {
        tellOfFirstCrossing();
        account.get().calling(to.name());
        boolean isForwarded = network.isBehindGateway(to);
        if (isForwarded) {
            countWithinSite(control(request));
        }
        Consumer<JobFrame> hearing = frame -> {
            if (isForwarded) {
                countWithinSite(classify(frame.toBuilder().clearUsage().clearLedger()));
            }
            hear(frame);
            if (frame.getLedgerCount() == 0) {
                // During a rolling upgrade, some nodes tell their counts only to a tally.
                noteGap();
            } else if (!network.isAtThisSite(to)) {
                account.get().witness(frame.getLedger(0));
            }
            repliesHeard.incrementAndGet();
            tellOfFirstCrossing();
            boolean hasOnlyRows = frame.getContentCase() == JobFrame.ContentCase.CONTENT_NOT_SET;
            boolean wantsSigns = method.equals(PeersGrpc.getMergeMethod()) || method.equals(PeersGrpc.getScanMethod());
            if (!hasOnlyRows && (!frame.hasProgress() || wantsSigns)) {
                replies.accept(frame);
            }
        };
        try {
            network.stream(to, method, request, hearing);
        } catch (RuntimeException e) {
            if (mayHaveCrossed.getAsBoolean()) {
                account.get().noteBrokenCall();
            } else {
                account.get().finished(to.name());
            }
            throw e;
        }
        account.get().finished(to.name());
    }

    /** Takes on the rows of a reply, even one that was stored long ago. */
    public synchronized void hear(JobFrame frame) {
        JobAccount known = account.get();
        frame.getLedgerList().forEach(row -> untold.put(row.getWriter(), known.hear(row)));
    }

    /** Otherwise, if this node died before its next reply, nobody at its site would know to tally the other sites. */
    private void tellOfFirstCrossing() {
        if (toTellOfCrossing.get() != null && crossSiteBytes() > 0) {
            Optional.ofNullable(toTellOfCrossing.getAndSet(null))
                    .ifPresent(caller -> caller.accept(JobFrame.newBuilder()));
        }
    }

    public long repliesHeard() {
        return repliesHeard.get();
    }

    /** Follows {@code received}. Wraps the replies to a caller, so that each is counted and carries the latest rows. Any thread may send. */
    public Consumer<JobFrame.Builder> replyingTo(Member caller, Consumer<JobFrame> replies) {
        Consumer<JobFrame.Builder> out = new OneAtATime<>(frame -> {
            Traffic traffic = classify(frame.clearUsage().clearLedger());
            count(caller, traffic);
            JobFrame reply =
                    frame.addAllLedger(takeRows()).setUsage(JobAccount.GAP).build();
            ScopedValue.where(ON_UNSENT, bytes -> refund(traffic, bytes))
                    .run(() -> notingGaps(() -> replies.accept(reply)));
        });
        if (attempt != 0) {
            allowance.isUpTo(caller, attempt);
        }
        if (network.isAtThisSite(caller)) {
            toTellOfCrossing.set(out);
        }
        return out;
    }

    private synchronized List<LedgerRow> takeRows() {
        List<LedgerRow> rows = new ArrayList<>(List.of(account.get().ownRow()));
        untold.remove(rows.getFirst().getWriter());
        rows.addAll(untold.values());
        untold.clear();
        return rows;
    }

    /** A call that answered for less than it was asked may have sent more after its last reply. */
    public void countRetry() {
        countOvertaken();
        if (allowance.isObtained()) {
            noteGap();
        }
    }

    /** A call that lost to a hedged request has either sent all its rows, or is broken off, which names its callee. So it needs no tally. */
    public void countOvertaken() {
        account.get().add(Usage.newBuilder().setRetriedTasks(1).build());
    }

    /** Of this node's pieces. They are told with the next reply. */
    public void countRead(long bytes) {
        account.get().add(Usage.newBuilder().setBytesRead(bytes).build());
    }

    /** Driving cells that a scan took from summaries. */
    public void countReused(long cells) {
        if (cells > 0) {
            account.get().add(Usage.newBuilder().setCellsReused(cells).build());
        }
    }

    /** Notes that some of the job's rows may never come back with a reply. */
    public void noteGap() {
        account.get().noteGap();
    }

    /** What the job has cost, as far as this node has heard. */
    public Usage total() {
        return account.get().total();
    }

    /** Those of the {@link #total}. */
    public long crossSiteBytes() {
        return account.get().crossSiteBytes();
    }

    /** Asks the callees of the job's broken calls for their rows. Returns false if some rows may still be missing. */
    public boolean closeNamedGaps() {
        return network.jobTraffic().closeNamedGaps(job);
    }

    /** Asks every node for its rows. */
    public void tally() {
        network.jobTraffic().tally(job, _ -> true);
    }

    /** Likewise, but it does not wait for a frozen coordinator unless the job has crossed between sites. */
    public void tallyResumed() {
        network.jobTraffic().tallyResumed(job);
    }

    /** As {@link #tally}, for a job that no other site can have begun. It costs the links nothing unless the job has used them. */
    public void tallyFromThisSite() {
        boolean hasCrossed = crossSiteBytes() > 0;
        network.jobTraffic().tally(job, node -> hasCrossed || network.isAtThisSite(node));
        if (!hasCrossed && crossSiteBytes() > 0) {
            network.jobTraffic().tally(job, node -> !network.isAtThisSite(node));
        }
    }

    private void notingGaps(Runnable call) {
        try {
            call.run();
        } catch (RuntimeException e) {
            account.get().noteBrokenCall();
            throw e;
        }
    }

    private void count(Member to, Traffic traffic) {
        if (!network.isAtThisSite(to)) {
            checkState(traffic.getRaw() == 0, "Raw cells may not go to %s, which is at another site", to);
            allowance.obtain();
            if (!job.isEmpty()) {
                notingGaps(() -> network.jobTraffic().charge(job, traffic));
            }
            network.repairRateLimiter().recordForegroundBytes(to.site(), UsageCounters.total(traffic));
        } else if (!to.equals(network.self())) {
            countWithinSite(traffic);
        }
    }

    private void countWithinSite(Traffic traffic) {
        account.get().add(Usage.newBuilder().setWithinSite(traffic).build());
    }

    /** A message to another site is of one kind. */
    private void refund(Traffic message, long unsentBytes) {
        account.get().refund(UsageCounters.combine(message, message, (bytes, _) -> Math.min(bytes, unsentBytes)));
    }

    static int sizeOf(MessageLite message) {
        return message.getSerializedSize() + FRAMING_BYTES;
    }

    private static Traffic control(MessageLite request) {
        return Traffic.newBuilder().setControl(sizeOf(request)).build();
    }

    private static Traffic classify(JobFrame.Builder frame) {
        int bytes = sizeOf(frame.build());
        int raw = frame.getPartial().getRawBytes();
        Traffic.Builder traffic = switch (frame.getContentCase()) {
            case PARTIAL -> Traffic.newBuilder().setRaw(raw).setPartial(bytes - raw);
            case PAGES -> Traffic.newBuilder().setRaw(bytes);
            case HALO -> Traffic.newBuilder().setHalo(bytes);
            case BLOCK -> Traffic.newBuilder().setResult(bytes);
            case TOO_MANY_GROUPS, DONE, PROGRESS, CONTENT_NOT_SET ->
                Traffic.newBuilder().setControl(bytes);
        };
        return traffic.build();
    }
}
