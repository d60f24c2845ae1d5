package org.trixel.cluster;

import com.google.common.base.Stopwatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.trixel.catalog.v1.ResumeReply;
import org.trixel.cluster.process.Await;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * Lets a small federation go on after most of its voters have rebooted, for {@code trixel resume}. It gives every node the
 * list of members in the operator's folder, with the {@link JoinedNames}, and waits until the catalog works.
 */
public final class Resumption {
    /** A voter that was down while a member joined learns of it from its peers. */
    private static final Duration TIME_TO_CATCH_UP = Duration.ofSeconds(10);

    /** The nodes that serve, and those that did not answer. */
    public record Outcome(List<String> serving, List<String> silent) {}

    private final List<ResumeCall> calls;
    private final Map<String, ResumeReply> replies = new ConcurrentSkipListMap<>();

    private Resumption(List<ResumeCall> calls) {
        this.calls = calls;
    }

    /** @param folder from {@code trixel configure}, or a local cluster's */
    public static Outcome run(Path folder, Duration timeout) {
        List<ResumeCall> calls = LocalCluster.find(folder)
                .map(cluster ->
                        cluster.nodes().stream().map(cluster::resumeCall).toList())
                .orElseGet(() -> Deployment.resumeCalls(folder));
        try {
            calls.forEach(ResumeCall::addJoinedNames);
            return new Resumption(calls).await(timeout);
        } finally {
            calls.forEach(ResumeCall::close);
        }
    }

    private Outcome await(Duration timeout) {
        Stopwatch waited = Stopwatch.createStarted();
        Await.until(timeout, () -> {
            TaskGroup.forEach(
                    calls,
                    call -> call.send()
                            .ifPresentOrElse(
                                    reply -> replies.put(call.node(), reply), () -> replies.remove(call.node())));
            return catalogWorks()
                    || (waited.elapsed().compareTo(TIME_TO_CATCH_UP) > 0
                            && refusal().isPresent());
        });
        if (!catalogWorks()) {
            throw refusal().orElseGet(this::timedOut);
        }
        return new Outcome(List.copyOf(replies.keySet()), silent());
    }

    private boolean catalogWorks() {
        return hasLeader() && replies.values().stream().allMatch(ResumeReply::getReady);
    }

    private boolean hasLeader() {
        return replies.values().stream().anyMatch(reply -> !reply.getLeader().isEmpty());
    }

    private List<String> silent() {
        return calls.stream()
                .map(ResumeCall::node)
                .filter(node -> !replies.containsKey(node))
                .toList();
    }

    private Optional<TrixelException> refusal() {
        return replies.entrySet().stream()
                .filter(reply -> reply.getValue().getLackingCount() > 0 && !hasLeader())
                .findFirst()
                .map(reply -> new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "Node %s does not resume: its catalog lacks %s, so it may have been restored from before they"
                                + " joined. Start them. If they never joined, or are gone for good, run 'trixel recover --restored' with the same --folder.",
                        reply.getKey(),
                        String.join(", ", reply.getValue().getLackingList())));
    }

    private TrixelException timedOut() {
        String reason = replies.entrySet().stream()
                .filter(reply -> !reply.getValue().getWaitsFor().isEmpty())
                .map(reply -> " %s does not vote yet. %s."
                        .formatted(reply.getKey(), reply.getValue().getWaitsFor()))
                .findFirst()
                .orElse("");
        String remedy = silent().isEmpty()
                ? "See 'trixel status'."
                : "No answer came from %s. Start them, and run 'trixel resume' again."
                        .formatted(String.join(", ", silent()));
        return new TrixelException(
                ErrorCode.CATALOG_UNAVAILABLE, "The catalog does not work yet.%s %s", reason, remedy);
    }
}
