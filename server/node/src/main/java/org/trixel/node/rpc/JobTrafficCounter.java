package org.trixel.node.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.federation.Member;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.Usage;

/**
 * Meters a job's traffic: every request and reply of a job leaves a node through here. It counts each message's bytes
 * by their kind (raw, halo, partial, result or control), and by whether they cross between sites. It refuses to send
 * raw cells to another site, or more than the job's limit. The counts are piggybacked on the replies, and so reach the
 * client. Those of a call that is broken off do not, so all are also kept in the {@link JobTrafficLedger}. Thread-safe.
 */
public final class JobTrafficCounter {
    /** gRPC's prefix to each message. TLS and TCP add a little more, which is not counted. */
    private static final int FRAMING_BYTES = 5;

    /** Takes back the rest of the reply that this thread is sending. */
    private static final ScopedValue<LongConsumer> ON_UNSENT = ScopedValue.newInstance();

    private final PeerNetwork network;
    private final String job;
    private Usage unreported = Usage.getDefaultInstance();
    private long crossSiteBytes;
    private final AtomicLong repliesHeard = new AtomicLong();

    /** Where to report the first bytes between sites, until that is done. */
    private final AtomicReference<@Nullable Consumer<JobFrame.Builder>> toTellOfCrossing = new AtomicReference<>();

    /** For work that is no job's, and has no limit. */
    public JobTrafficCounter(PeerNetwork network) {
        this(network, "");
    }

    /** @param job its id, or empty for work that is no job's */
    public JobTrafficCounter(PeerNetwork network, String job) {
        this.network = network;
        this.job = job;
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
     * Sends a request, and takes on the counts that come with its replies. {@link ProgressSigns} are only {@link
     * #repliesHeard heard}, except a merger's, which are for the client.
     */
    public <Q extends MessageLite> void ask(
            Member to, MethodDescriptor<Q, JobFrame> method, Q request, Consumer<JobFrame> replies) {
        count(to, control(request));
        tellOfFirstCrossing();
        notingGaps(() -> network.stream(to, method, request, frame -> {
            add(frame.getUsage());
            countReceived(to, () -> classify(frame.toBuilder()));
            repliesHeard.incrementAndGet();
            tellOfFirstCrossing();
            boolean hasOnlyCounts = frame.getContentCase() == JobFrame.ContentCase.CONTENT_NOT_SET;
            if (!hasOnlyCounts && (!frame.hasProgress() || method.equals(PeersGrpc.getMergeMethod()))) {
                replies.accept(frame);
            }
        }));
    }

    /** Otherwise, if this node died before its next reply, nobody at its site would know to tally the other sites. */
    private void tellOfFirstCrossing() {
        if (crossSiteBytes() > 0) {
            Optional.ofNullable(toTellOfCrossing.getAndSet(null))
                    .ifPresent(caller -> caller.accept(JobFrame.newBuilder()));
        }
    }

    /** Records a request that may be large, in case its sender dies. */
    public void received(Member caller, MessageLite request) {
        countReceived(caller, () -> control(request));
    }

    public long repliesHeard() {
        return repliesHeard.get();
    }

    /** Wraps the replies to a caller, so that each is counted and carries the counts so far. Any thread may send. */
    public Consumer<JobFrame.Builder> replyingTo(Member caller, Consumer<JobFrame> replies) {
        Consumer<JobFrame.Builder> out = new OneAtATime<>(frame -> {
            Traffic traffic = classify(frame);
            count(caller, traffic);
            ScopedValue.where(ON_UNSENT, bytes -> refund(traffic, bytes))
                    .run(() -> notingGaps(
                            () -> replies.accept(frame.setUsage(drain()).build())));
        });
        if (network.isAtThisSite(caller)) {
            toTellOfCrossing.set(out);
        }
        return out;
    }

    /** A call that answered for less than it was asked may have sent more after its last reply. */
    public void countRetry() {
        add(Usage.newBuilder().setRetriedTasks(1).build());
        noteGap();
    }

    /** Notes that some of the job's counts may never come back with a reply. */
    public void noteGap() {
        account().ifPresent(JobTrafficLedger.Account::noteGap);
    }

    public synchronized void add(Usage usage) {
        unreported = UsageCounters.sum(unreported, usage);
        crossSiteBytes += UsageCounters.total(usage.getCrossSite());
        if (usage.getHasGaps()) {
            noteGap();
        }
    }

    /** What has been counted since the last call. */
    public synchronized Usage drain() {
        Usage usage = unreported.toBuilder().setHasGaps(hasGaps()).build();
        unreported = Usage.getDefaultInstance();
        return usage;
    }

    /** Drained or not. */
    public synchronized long crossSiteBytes() {
        return crossSiteBytes;
    }

    /** If the counts have gaps: all the job's bytes, as every node that answers has recorded them. */
    public Optional<Usage> tallyIfIncomplete() {
        return account().filter(JobTrafficLedger.Account::hasGaps).map(account -> account.tally(this::add));
    }

    /** Likewise, for a job that no other site can have begun. It costs the links nothing unless the job has used them. */
    public Optional<Usage> tallyFromThisSiteIfIncomplete() {
        return crossSiteBytes() > 0
                ? tallyIfIncomplete()
                : account()
                        .filter(JobTrafficLedger.Account::hasGaps)
                        .map(account -> account.tallyFromThisSite(this::add));
    }

    private boolean hasGaps() {
        return account().filter(JobTrafficLedger.Account::hasGaps).isPresent();
    }

    /** Looked up each time, since the ledger forgets the jobs that it has not heard of for longest. */
    private Optional<JobTrafficLedger.Account> account() {
        return job.isEmpty()
                ? Optional.empty()
                : Optional.of(network.jobTraffic().account(job));
    }

    private void notingGaps(Runnable call) {
        try {
            call.run();
        } catch (RuntimeException e) {
            noteGap();
            throw e;
        }
    }

    private void count(Member to, Traffic traffic) {
        if (!network.isAtThisSite(to)) {
            checkState(traffic.getRaw() == 0, "Raw cells may not go to %s, which is at another site", to);
            account().ifPresent(account -> notingGaps(() -> account.charge(traffic, this::add)));
            network.repairRateLimiter().recordForegroundBytes(to.site(), UsageCounters.total(traffic));
            add(Usage.newBuilder().setCrossSite(traffic).build());
        } else if (!to.equals(network.self())) {
            Usage usage = Usage.newBuilder().setWithinSite(traffic).build();
            account().ifPresent(account -> account.add(usage));
            add(usage);
        }
    }

    private void countReceived(Member from, Supplier<Traffic> traffic) {
        if (!network.isAtThisSite(from)) {
            account().ifPresent(account -> account.addReceived(from, traffic.get()));
        }
    }

    /** A message to another site is of one kind. */
    private void refund(Traffic message, long unsentBytes) {
        Traffic unsent = UsageCounters.combine(message, message, (bytes, _) -> Math.min(bytes, unsentBytes));
        account().ifPresent(account -> account.refund(unsent));
    }

    static int sizeOf(MessageLite message) {
        return message.getSerializedSize() + FRAMING_BYTES;
    }

    private static Traffic control(MessageLite request) {
        return Traffic.newBuilder().setControl(sizeOf(request)).build();
    }

    private static Traffic classify(JobFrame.Builder frame) {
        int bytes = sizeOf(frame.clearUsage().build());
        int raw = frame.getPartial().getRawBytes();
        Traffic.Builder traffic = switch (frame.getContentCase()) {
            case PARTIAL -> Traffic.newBuilder().setRaw(raw).setPartial(bytes - raw);
            case HALO -> Traffic.newBuilder().setHalo(bytes);
            case BLOCK -> Traffic.newBuilder().setResult(bytes);
            case TOO_MANY_GROUPS, DONE, PROGRESS, CONTENT_NOT_SET ->
                Traffic.newBuilder().setControl(bytes);
        };
        return traffic.build();
    }
}
