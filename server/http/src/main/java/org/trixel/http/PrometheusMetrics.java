package org.trixel.http;

import com.google.common.base.Suppliers;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.node.metrics.MetricSink;

/**
 * One node's metrics, in Prometheus's text format. Calls are counted as they end. All else is read at each scrape, from
 * this node alone. {@code docs/operations/monitoring.md} lists them. Thread-safe.
 */
final class PrometheusMetrics {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final double[] SECONDS = {0.005, 0.025, 0.1, 0.25, 0.5, 1, 2.5, 5, 15, 60, 300};

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Histogram callSeconds =
            histogram("trixel_call_duration_seconds", "How long this node took to answer calls.", "method");
    private final Counter calls =
            counter("trixel_calls", "Calls that this node answered, by OK or their error's code.", "method", "outcome");
    private final Histogram requestSeconds =
            histogram("trixel_http_request_duration_seconds", "How long HTTP requests took.", "route");
    private final Counter requests = counter("trixel_http_requests", "HTTP requests.", "route", "status");

    /** A node that nobody scrapes never loads the JVM's management beans. */
    private final Supplier<PrometheusRegistry> whole;

    PrometheusMetrics(Consumer<MetricSink> node) {
        whole = Suppliers.memoize(() -> {
            JvmMetrics.builder().register(registry);
            registry.register((MultiCollector) () -> {
                Scrape scrape = new Scrape();
                node.accept(scrape);
                return scrape.snapshots();
            });
            return registry;
        });
    }

    private Histogram histogram(String name, String help, String label) {
        return Histogram.builder()
                .name(name)
                .help(help)
                .labelNames(label)
                .classicOnly()
                .classicUpperBounds(SECONDS)
                .withoutExemplars()
                .register(registry);
    }

    private Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name(name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    void observeCall(String method, String outcome, Duration time) {
        callSeconds.labelValues(method).observe(time.toNanos() / 1e9);
        calls.labelValues(method, outcome).inc();
    }

    void observeRequest(String route, int status, Duration time) {
        requestSeconds.labelValues(route).observe(time.toNanos() / 1e9);
        requests.labelValues(route, Integer.toString(status)).inc();
    }

    byte[] scrape() {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, whole.get().scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toByteArray();
    }

    private static final class Scrape implements MetricSink {
        private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
        private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();

        @Override
        public void gauge(String name, String help, long value, String... labels) {
            addGauge(name, help, (double) value, labels);
        }

        @Override
        public void seconds(String name, String help, Duration value, String... labels) {
            addGauge(name, help, value.toNanos() / 1e9, labels);
        }

        private void addGauge(String name, String help, double value, String... labels) {
            gauges.computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(name).help(help))
                    .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                            .labels(Labels.of(labels))
                            .value(value)
                            .build());
        }

        @Override
        public void counter(String name, String help, long value, String... labels) {
            counters.computeIfAbsent(
                            name, _ -> CounterSnapshot.builder().name(name).help(help))
                    .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .labels(Labels.of(labels))
                            .value((double) value)
                            .build());
        }

        MetricSnapshots snapshots() {
            MetricSnapshots.Builder all = MetricSnapshots.builder();
            gauges.values().forEach(gauge -> all.metricSnapshot(gauge.build()));
            counters.values().forEach(counter -> all.metricSnapshot(counter.build()));
            return all.build();
        }
    }
}
