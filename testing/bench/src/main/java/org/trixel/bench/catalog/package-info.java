/**
 * {@code trixel bench catalog}: measures the catalog of an archive of petabytes, from its metadata alone. Start at
 * {@code CatalogBenchmark}.
 */
package org.trixel.bench.catalog;
