package org.trixel.cluster.process;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.trixel.model.error.TrixelException;

/** Does the same to many things at once. */
public final class Concurrently {
    private Concurrently() {}

    /** The results come in no order. The first failure cancels the rest, and is thrown. */
    public static <T, R> List<R> map(List<T> items, Function<T, R> action) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var done = new ExecutorCompletionService<R>(threads);
            items.forEach(item -> done.submit(() -> action.apply(item)));
            try {
                List<R> results = new ArrayList<>();
                while (results.size() < items.size()) {
                    results.add(done.take().get());
                }
                return results;
            } finally {
                threads.shutdownNow();
            }
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }
}
