/** The jobs that the benchmarks run, and the random generator that draws them. Start at {@code BenchQuery}. */
package org.trixel.bench.query;
