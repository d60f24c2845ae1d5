package org.trixel.node.data;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.protocol.rpc.DelayTimer;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * Single flight, for fetches that fill a cache: at most one is under way for a key. A flight has a thread of its own, and
 * goes on for a while if its caller is interrupted. A scan that loses to a hedge would otherwise drop what has been sent
 * already, and the next scan would have it sent again. Thread-safe.
 */
final class SingleFlight<K> {
    /** Each gets a permit when its flight ends, which the waiters pass on. */
    private final Map<K, Semaphore> underWay = new ConcurrentHashMap<>();

    private final DelayTimer abandoned;

    /** @param grace how long a flight may go on without its caller */
    SingleFlight(Duration grace) {
        abandoned = new DelayTimer(grace);
    }

    /** Waits until the key has no other flight. So the fetch should look in the cache first. */
    <R> R inTurn(K key, Supplier<R> fetch) {
        Semaphore own = new Semaphore(0);
        for (Semaphore other = underWay.putIfAbsent(key, own); other != null; other = underWay.putIfAbsent(key, own)) {
            InterruptibleWaits.acquire(other, 1);
            other.release();
        }
        return fly(List.of(key), own, fetch);
    }

    /** One flight for those of the keys that have none. */
    void forIdle(List<K> keys, Consumer<List<K>> fetch) {
        Semaphore own = new Semaphore(0);
        List<K> idle = keys.stream()
                .filter(key -> underWay.putIfAbsent(key, own) == null)
                .toList();
        var _ = fly(idle, own, () -> {
            fetch.accept(idle);
            return true;
        });
    }

    private <R> R fly(List<K> keys, Semaphore ended, Supplier<R> fetch) {
        FutureTask<R> flight = new FutureTask<>(() -> {
            try {
                return fetch.get();
            } finally {
                keys.forEach(underWay::remove);
                ended.release();
            }
        });
        Thread thread = Thread.startVirtualThread(flight);
        try {
            return InterruptibleWaits.join(flight);
        } finally {
            if (!flight.isDone()) {
                var _ = abandoned.set(thread::interrupt);
            }
        }
    }
}
