/**
 * {@code trixel bench skew}: measures what splitting hot tiles gains on unevenly spread data. Start at
 * {@code SkewBenchmark}.
 */
package org.trixel.bench.skew;
