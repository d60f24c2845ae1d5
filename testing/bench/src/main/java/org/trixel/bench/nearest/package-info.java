/**
 * Times the nearest-neighbour join on one thread, for comparison with other libraries. Start at
 * {@code NearestBenchmark}.
 */
package org.trixel.bench.nearest;
