package org.trixel.client;

/** The statistics of a job whose result has been saved as a dataset, and the version that this made. */
public record SaveReport(JobReport job, long version) {}
