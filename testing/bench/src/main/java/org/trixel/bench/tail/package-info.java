/**
 * {@code trixel bench tail}: measures the tail latency of small jobs under load, overload and faults. Start at
 * {@code TailBenchmark}.
 */
package org.trixel.bench.tail;
