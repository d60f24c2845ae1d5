package org.trixel.node.metrics;

import java.time.Duration;

/**
 * Takes the present values of a node's metrics, at each scrape. Reporting them must call no other node. Names follow
 * Prometheus's conventions, and labels are names and values in turn.
 */
public interface MetricSink {
    void gauge(String name, String help, long value, String... labels);

    void seconds(String name, String help, Duration value, String... labels);

    /** For a count since the node started. Its name lacks the ending {@code _total}. */
    void counter(String name, String help, long value, String... labels);

    default void flag(String name, String help, boolean isSet, String... labels) {
        gauge(name, help, isSet ? 1 : 0, labels);
    }

    default void queue(String queue, long waiting) {
        gauge("trixel_queue_length", "Work that waits for its turn.", waiting, "queue", queue);
    }
}
