/**
 * The fixtures that the benchmarks share: a temporary federation, a pool of clients, and the division of work among
 * several driver processes. Start at {@code ScratchCluster}.
 */
package org.trixel.bench.setup;
