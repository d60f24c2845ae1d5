/**
 * Single-threaded microbenchmarks of the scan, on pieces in memory and without a federation. Start at
 * {@code ScanBenchmark}.
 */
package org.trixel.bench.scan;
