package org.trixel.node.rpc;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.DelayTimer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.Obstacle;
import org.trixel.protocol.v1.Progress;

/**
 * Tells the caller of one of a job's calls, once a second, that the work advances, however far it is from its next
 * answer. The signs are passed up to the client, whose idle timeout they restart. Unlike a heartbeat, a sign needs
 * evidence: the work has had a core, has heard from a node that works for it, or waits in a line that moves. Without
 * any, the caller may be told what the work waits for, which becomes the job's error if its timeout passes.
 */
public final class ProgressSigns implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** Less than a coordinator waits before it takes a chunk to stand still. */
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(3);

    private static final int SIGNS_A_SECOND = 50;

    private final DelayTimer.Alarm firstSign;
    private volatile IntSupplier calls = () -> 0;
    private volatile @Nullable TaskGroup sender;
    private volatile LongSupplier steps;
    private volatile Supplier<Optional<TrixelException>> obstacle = Optional::empty;
    private Runnable check = () -> {};
    private @Nullable TrixelException stop;

    /** For a service to share among its calls. Most end before their first sign is due, and then need no thread. */
    public static DelayTimer newTimer() {
        return new DelayTimer(INTERVAL);
    }

    /**
     * @param steps a count that changes whenever the work advances
     * @param out is called on a thread of its own. If it throws, the signs end; the call's next reply will fail too.
     */
    public ProgressSigns(DelayTimer timer, LongSupplier steps, Consumer<Progress> out) {
        this.steps = steps;
        long stepsAtFirst = steps.getAsLong();
        firstSign = timer.set(() -> {
            TaskGroup started = new TaskGroup(1);
            sender = started;
            started.start(() -> sendAll(stepsAtFirst, out));
        });
    }

    public static ProgressSigns toPeer(DelayTimer timer, LongSupplier steps, Consumer<JobFrame.Builder> out) {
        return new ProgressSigns(
                timer, steps, progress -> out.accept(JobFrame.newBuilder().setProgress(progress)));
    }

    /** Sends fewer while so many calls are under way, or a node with a long queue would spend its core on signs. */
    public void pacedBy(IntSupplier calls) {
        this.calls = calls;
    }

    static Duration intervalAmong(int calls) {
        return Comparators.min(MAX_INTERVAL, INTERVAL.multipliedBy(Math.max(1, calls / SIGNS_A_SECOND)));
    }

    /** For the work's next stage. */
    public void follow(LongSupplier steps) {
        this.steps = steps;
    }

    public void explainStallsBy(Supplier<Optional<TrixelException>> obstacle) {
        this.obstacle = obstacle;
    }

    /** Does the work on this thread, and interrupts it if the check throws. That runs once a second. */
    public void runUnless(Runnable failingCheck, Runnable work) {
        Thread worker = Thread.currentThread();
        synchronized (this) {
            check = () -> {
                try {
                    failingCheck.run();
                } catch (TrixelException e) {
                    stop = e;
                    worker.interrupt();
                }
            };
        }
        try {
            work.run();
        } finally {
            endChecks();
        }
    }

    private synchronized void endChecks() {
        check = () -> {};
        if (stop != null) {
            // The thread goes on, to send the error.
            Thread.interrupted();
            throw stop;
        }
    }

    private synchronized void check() {
        check.run();
    }

    private void sendAll(long stepsAtFirst, Consumer<Progress> out) {
        long stepsSeen = stepsAtFirst;
        Optional<Obstacle> told = Optional.empty();
        for (; ; InterruptibleWaits.sleep(intervalAmong(calls.getAsInt()))) {
            check();
            long now = steps.getAsLong();
            if (now != stepsSeen) {
                stepsSeen = now;
                told = Optional.empty();
                out.accept(Progress.getDefaultInstance());
            } else {
                Optional<Obstacle> present = obstacle.get().map(ProgressSigns::encode);
                if (present.isPresent() && !present.equals(told)) {
                    told = present;
                    out.accept(Progress.newBuilder().setObstacle(present.get()).build());
                }
            }
        }
    }

    private static Obstacle encode(TrixelException error) {
        return Obstacle.newBuilder()
                .setIsData(error.code() == ErrorCode.DATA_UNAVAILABLE)
                .setMessage(String.valueOf(error.getMessage()))
                .build();
    }

    @Override
    public void close() {
        firstSign.close();
        Optional.ofNullable(sender).ifPresent(TaskGroup::close);
    }
}
