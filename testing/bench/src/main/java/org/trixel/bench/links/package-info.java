/** Measures the latency of requests while the links between sites are saturated. Start at {@code LinkBenchmark}. */
package org.trixel.bench.links;
