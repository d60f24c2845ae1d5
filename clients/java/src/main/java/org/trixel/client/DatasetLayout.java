package org.trixel.client;

import org.trixel.model.dataset.Dataset;

/**
 * What a client needs in order to divide a load into ingests.
 *
 * @param bucketMillis the length of the dataset's time buckets, which begin at its multiples
 * @param version the federation's newest
 */
public record DatasetLayout(Dataset dataset, long bucketMillis, long version) {}
