package org.trixel.bench.check;

import org.trixel.bench.query.BenchQuery;
import org.trixel.client.JobReport;

/** What the federation said to a job. */
public record JobAnswer(BenchQuery query, JobReport report, ResultSample sample) {}
