package org.trixel.client;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.ResultFrame;
import org.trixel.protocol.v1.Stripe;

/**
 * The further calls by which one try at a download fetches a large result from many nodes at once. They only save time.
 * A stripe whose node fails, stalls, lags far behind the others or cannot be reached from here just ends, and the download's last call asks for its
 * chunks. Only the owning thread may call this class.
 */
final class ResultStripes implements AutoCloseable {
    /** Longer than the time between two signs of progress. */
    private static final Duration MIN_PATIENCE = Duration.ofSeconds(2);

    /** Longer than it takes a stripe's node to pass over frozen holders. */
    private static final Duration MAX_PATIENCE = Duration.ofSeconds(10);

    /** About as long as the last call takes to compute a stripe's chunks anew. */
    private static final Duration MIN_LAG = Duration.ofSeconds(3);

    private static final int STRIPES_A_LAGGARD = 8;

    private final FailoverNodes nodes;
    private final Duration patience;
    private final TaskGroup threads = new TaskGroup(Integer.MAX_VALUE);

    /** The first failure that is the client's own, as when its disk is full. */
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    private final BlockingQueue<Stripe> ended = new LinkedBlockingQueue<>();
    private final Stopwatch age = new Stopwatch();
    private volatile boolean isClosed;
    private int count;

    ResultStripes(FailoverNodes nodes, Duration timeout) {
        this.nodes = nodes;
        patience = Comparators.max(MIN_PATIENCE, Comparators.min(timeout.dividedBy(2), MAX_PATIENCE));
    }

    /**
     * @param frames is called on the stripe's own thread
     * @param onLoss likewise, if the stripe ends without all its chunks
     */
    void open(Stripe stripe, FetchRequest request, Consumer<ResultFrame> frames, Runnable onLoss) {
        count++;
        threads.start(() -> {
            try {
                fetch(stripe, request, frames);
            } catch (RuntimeException _) {
                // Its address may even lead to another federation from here, so no error of its is final.
                onLoss.run();
            } finally {
                ended.add(stripe);
            }
        });
    }

    private void fetch(Stripe stripe, FetchRequest request, Consumer<ResultFrame> frames) {
        IdleTimeout stall = new IdleTimeout(patience);
        Runnable check = () -> {
            if (isClosed || failure.get() != null || stall.isOver()) {
                throw new TrixelException(ErrorCode.CANCELLED, "The download does without this stripe.");
            }
        };
        Consumer<ResultFrame> take = frame -> {
            try {
                frames.accept(frame);
            } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
            }
            if (!frame.getProgress().hasObstacle()) {
                stall.progressed();
            }
            check.run();
        };
        nodes.connectionTo(stripe.getHost(), stripe.getPort()).stream(
                ClientsGrpc.getFetchMethod(), request, take, check);
    }

    /** Throws if a stripe could not hand on a frame. */
    void check() {
        RuntimeException failed = failure.get();
        if (failed != null) {
            throw failed;
        }
    }

    /** Waits for the stripes to end, and returns whether there were any. */
    boolean await() {
        awaitAllButLaggards(count, ended, age, MIN_LAG);
        isClosed = true;
        threads.awaitAll();
        check();
        return count > 0;
    }

    /** The last eighth get a quarter more time than the rest took. */
    static void awaitAllButLaggards(int count, BlockingQueue<?> ended, Stopwatch age, Duration minLag) {
        int left = count;
        for (; left > count / STRIPES_A_LAGGARD; left--) {
            var _ = InterruptibleWaits.take(ended);
        }
        IdleTimeout grace =
                new IdleTimeout(Comparators.max(minLag, age.elapsed().dividedBy(4)));
        while (left > 0 && InterruptibleWaits.poll(ended, grace.left()) != null) {
            left--;
        }
    }

    /** Asks the stripes to end. To interrupt one that is writing would close the result's file. */
    @Override
    public void close() {
        isClosed = true;
        try (threads) {
            if (!Thread.currentThread().isInterrupted()) {
                threads.awaitAll();
            }
        }
    }
}
