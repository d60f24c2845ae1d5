/**
 * {@code trixel bench compaction}: measures how far compaction brings data that was ingested hour by hour to the speed
 * of a bulk load. Start at {@code CompactionBenchmark}.
 */
package org.trixel.bench.compaction;
