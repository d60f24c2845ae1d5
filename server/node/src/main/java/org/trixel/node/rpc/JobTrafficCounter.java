package org.trixel.node.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import java.util.function.Consumer;
import org.trixel.model.federation.Member;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.Usage;

/**
 * Meters a job's traffic: every request and reply of a job leaves a node through here. It counts each message's bytes
 * by their kind (raw, halo, partial, result or control), and by whether they cross between sites. It refuses to send
 * raw cells to another site. The counts are piggybacked on the replies, and so reach the client. Thread-safe.
 */
public final class JobTrafficCounter {
    /** gRPC's prefix to each message. TLS and TCP add a little more, which is not counted. */
    private static final int FRAMING_BYTES = 5;

    private final PeerNetwork network;
    private Usage unreported = Usage.getDefaultInstance();
    private long crossSiteBytes;

    public JobTrafficCounter(PeerNetwork network) {
        this.network = network;
    }

    /** Sends a request, and takes on the counts that come with its replies. */
    public <Q extends MessageLite> void ask(
            Member to, MethodDescriptor<Q, JobFrame> method, Q request, Consumer<JobFrame> replies) {
        count(to, Traffic.newBuilder().setControl(request.getSerializedSize() + FRAMING_BYTES));
        network.stream(to, method, request, frame -> {
            add(frame.getUsage());
            replies.accept(frame);
        });
    }

    /** Wraps the replies to a caller, so that each is counted and carries the counts so far. Any thread may send. */
    public Consumer<JobFrame.Builder> replyingTo(Member caller, Consumer<JobFrame> replies) {
        Object oneAtATime = new Object();
        return frame -> {
            synchronized (oneAtATime) {
                count(caller, classify(frame.clearUsage().build()));
                replies.accept(frame.setUsage(drain()).build());
            }
        };
    }

    public void countRetry() {
        add(Usage.newBuilder().setRetriedTasks(1).build());
    }

    public synchronized void add(Usage usage) {
        unreported = UsageCounters.sum(unreported, usage);
        crossSiteBytes += UsageCounters.total(usage.getCrossSite());
    }

    /** What has been counted since the last call. */
    public synchronized Usage drain() {
        Usage usage = unreported;
        unreported = Usage.getDefaultInstance();
        return usage;
    }

    /** Drained or not. */
    public synchronized long crossSiteBytes() {
        return crossSiteBytes;
    }

    private void count(Member to, Traffic.Builder traffic) {
        if (!network.isAtThisSite(to)) {
            checkState(traffic.getRaw() == 0, "Raw cells may not go to %s, which is at another site", to);
            network.repairRateLimiter().recordForegroundBytes(to.site(), UsageCounters.total(traffic.build()));
            add(Usage.newBuilder().setCrossSite(traffic).build());
        } else if (!to.equals(network.self())) {
            add(Usage.newBuilder().setWithinSite(traffic).build());
        }
    }

    private static Traffic.Builder classify(JobFrame frame) {
        int bytes = frame.getSerializedSize() + FRAMING_BYTES;
        int raw = frame.getPartial().getRawBytes();
        return switch (frame.getContentCase()) {
            case PARTIAL -> Traffic.newBuilder().setRaw(raw).setPartial(bytes - raw);
            case HALO -> Traffic.newBuilder().setHalo(bytes);
            case BLOCK -> Traffic.newBuilder().setResult(bytes);
            case TOO_MANY_GROUPS, DONE, PROGRESS, CONTENT_NOT_SET ->
                Traffic.newBuilder().setControl(bytes);
        };
    }
}
