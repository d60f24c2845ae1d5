package org.trixel.client;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * A token bucket for a client's retries of requests that a busy node has refused. A burst is retried in full, and so is
 * a lone request. But a program that keeps asking for more than it gets adds only half as many retries as it has
 * successes, and its other refusals reach it at once. Thread-safe.
 */
final class RetryBudget {
    static final int BURST = 256;

    private static final double TOKENS_A_SUCCESS = 0.5;
    private static final double TOKENS_A_SECOND = 2;

    private final Supplier<Duration> clock;
    private Duration filledAt;
    private double tokens = BURST;

    RetryBudget(Supplier<Duration> clock) {
        this.clock = clock;
        filledAt = clock.get();
    }

    synchronized void succeeded() {
        tokens = Math.min(BURST, tokens + TOKENS_A_SUCCESS);
    }

    synchronized boolean tryRetry() {
        Duration now = clock.get();
        tokens = Math.min(BURST, tokens + TOKENS_A_SECOND * now.minus(filledAt).toNanos() / 1e9);
        filledAt = now;
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
